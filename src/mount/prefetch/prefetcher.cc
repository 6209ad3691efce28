#include "mount/prefetch/prefetcher.h"

#include <sys/stat.h>

#include <ranges>

#include "client/files/file_cache.h"
#include "platform/urgency.h"

namespace wick::mount {
namespace {

constexpr size_t kMostLessons = 64;
constexpr size_t kMostSidecars = 64;
// A job's first files, such as its program and its script, predict what it will read anywhere. A later file
// predicts only the reads in its own folder, if it is the first that is opened there.
constexpr size_t kFilesThatTellAll = 3;
// Fewer paths than this take no longer to ask for than their profile does.
constexpr size_t kLeastWorthKeeping = 4;
constexpr uint64_t kRunsForEachAgeing = 16;
// A job that has run this long fetches its profiles again before it adds to them, or it would undo the
// lessons of all those that ran beside it.
constexpr Duration kLongRun = 1s;

std::string join(std::string_view folder, std::string_view name) {
  return std::string(folder).append(folder.empty() ? "" : "/").append(name);
}

}  // namespace

Prefetcher::Prefetcher(const Client& client, CommandLine command, ProfileStore& profiles,
                       PrefillQueue& prefill, ClaimedLookup claimed)
    : command_(std::move(command)),
      profiles_(profiles),
      prefill_(prefill),
      fetcher_({client.session, client.login, client.timeout}, command_.roots(), std::move(claimed)),
      references_(command_, fetcher_, prefill, std::bind_front(&Prefetcher::is_expected, this)),
      libraries_(command_, fetcher_, prefill, std::bind_front(&Prefetcher::is_expected, this)),
      ages_profiles_(client.session.loop().random_below(kRunsForEachAgeing) == 0),
      got_expectations_(client.session.loop()),
      threads_(client.session.loop()) {
  if (files::Pool* pool = client.session.file_cache().fetcher.pool()) pool->hurry();
  threads_.spawn([this] { follow_command_profiles(); });
  threads_.spawn([this] { references_.follow_command(); });
}

// The wider profiles serve only jobs that have no narrower one, so only those jobs teach them.
void Prefetcher::follow_command_profiles() {
  const Client& client = fetcher_.client();
  const std::array<std::string, 3> keys = ProfileStore::keys_of(command_, client.login.root);
  std::array<Lesson, 3> asked = {
      {{keys[0], Audience::owner}, {keys[1], Audience::owner}, {keys[2], Audience::everyone}}};
  std::deque<Threads> calls;
  for (Lesson& lesson : asked) {
    calls.emplace_back(client.session.loop()).spawn([&] { lesson.profile = profiles_.get(lesson.key); });
  }
  Lesson* narrowest = nullptr;
  for (size_t index = 0; index < asked.size() && (index == 0 || narrowest->profile.empty()); ++index) {
    calls[index].join();
    narrowest = &lessons_.emplace_back(std::move(asked[index]));
  }
  calls.clear();
  follow(*narrowest);
}

void Prefetcher::follow_file_profile(const std::string& path) {
  std::optional<std::string> scope = first_opened_in(path);
  if (++files_opened_ <= kFilesThatTellAll) scope = "";
  if (!scope) return;
  threads_.spawn([this, path, scope = std::move(*scope), first = log_.accesses().size() - 1] {
    if (is_expected(path) || lessons_.size() >= kMostLessons) return;
    Lesson& lesson = lessons_.emplace_back("file " + path, Audience::everyone, first, scope);
    lesson.profile = profiles_.get(lesson.key);
    follow(lesson);
  });
}

void Prefetcher::follow(Lesson& lesson) {
  std::vector<const Profile::Use*> likely = lesson.profile.likely();
  std::vector<std::string> sidecars;
  std::erase_if(likely, [&](const Profile::Use* use) {
    if (Sidecars::is_pattern(use->path)) {
      if (sidecars.size() < kMostSidecars) sidecars_.expand(use->path, sidecars);
      return true;
    }
    return use->need != Need::name && !expected_.emplace(use->path, use).second;
  });
  has_expectations_ = true;
  got_expectations_.notify_all();
  if (!sidecars.empty()) threads_.spawn([this, sidecars] { fetcher_.resolve(sidecars); });
  if (likely.empty()) return;
  fetcher_.client().session.loop().counter("prefetch_paths_total") += std::ssize(likely);
  const PrefetchedPaths found = fetcher_.resolve(likely, lesson.profile.hints);
  lesson.has_stale_hints = found.hints != lesson.profile.hints;
  // Only the owner's own profiles are given to Linux, because a job can see which folders the lister opens.
  for (size_t index = 0; index < likely.size() && lesson.audience == Audience::owner; ++index) {
    if (found.entries[index] && likely[index]->need == Need::contents) prefill_.expect(likely[index]->path);
  }
  prefill_.start();
  threads_.spawn([this, likely, entries = found.entries] { fetcher_.fetch(likely, entries); });
  if (lesson.audience == Audience::owner) fetcher_.keep_fresh(likely, found.hints);
}

bool Prefetcher::is_expected(const std::string& path) {
  got_expectations_.wait_for([this] { return has_expectations_; });
  return expected_.contains(path);
}

// The highest folder in which no other file has been opened yet, if there is one.
std::optional<std::string> Prefetcher::first_opened_in(std::string_view path) {
  std::optional<std::string> highest;
  for (size_t slash = path.rfind('/'); slash != std::string_view::npos; slash = path.rfind('/')) {
    if (!opened_under_.emplace(path.substr(0, slash + 1)).second) break;
    highest = path.substr(0, slash + 1);
    path = path.substr(0, slash);
  }
  return highest;
}

void Prefetcher::looked_up(std::string_view folder, std::string_view name, bool exists) {
  const std::string path = join(folder, name);
  log_.add(sidecars_.pattern_of(path).value_or(path), Need::name);
  if (!exists) references_.add_search_folder(folder);
}

void Prefetcher::saw_entries(std::string_view folder, std::span<const Entry> entries) {
  walks_.listed(folder, entries);
  if (auto files = references_.namesakes_in(folder, entries); !files.empty())
    threads_.spawn([this, files = std::move(files)] { references_.follow_namesakes(files); });
}

void Prefetcher::listed(std::string folder) { log_.add(std::move(folder), Need::listing); }

bool Prefetcher::opened(const std::string& path, const Entry& entry,
                        std::shared_ptr<const ChunkSet> chunks_read) {
  const File file = entry.file();
  if (chunks_read) live_.opened(file, chunks_read);
  PathUse* access = log_.add(path, Need::contents);
  if (access == nullptr) return true;
  access->chunks_read = std::move(chunks_read);
  access->operand = references_.is_in_command(path) && (entry.mode & S_IXUSR) == 0;
  prefill_.reached(path);
  follow_file_profile(path);
  if (expected_.contains(path)) return true;
  if ((entry.mode & S_IXUSR) != 0 || entry.name.contains(".so")) {
    threads_.spawn([this, path, file] {
      if (!is_expected(path)) libraries_.follow(path, file);
    });
  }
  if (auto top = walks_.opened(path))
    threads_.spawn([this, top = std::move(*top)] { fetcher_.fetch_tree(top); });
  if (references_.has_followed(file)) return true;
  if (auto next = sequences_.after(path, file.size); !next.empty())
    threads_.spawn([this, next = std::move(next)] { fetcher_.fetch_starts(next); });
  ++fetcher_.client().session.loop().counter("prefetch_surprises_total");
  threads_.spawn([this, path, file] { references_.follow_file(path, file); });
  return false;
}

void Prefetcher::choose_pages(const std::string& path, const File& file, ChunkSet& chunks) {
  const uint64_t size = file.size;
  const auto all = files::Extent{0, size}.chunks();
  const Profile::Use* use = expected_.contains(path) ? expected_.at(path) : nullptr;
  const auto will_be_read = [&] {
    if (use == nullptr) return size <= files::kBytesPrefetched && references_.is_in_command(path);
    return !ages_profiles_ && (use->is_read_whole(size) || use->is_read_all_over(size));
  };
  chunks.given.clear();
  std::vector<uint64_t> of_program = libraries_.start_of(file.capability.object);
  if (use != nullptr && use->is_program()) {
    const auto known = use->chunks | std::views::keys;
    of_program.assign(known.begin(), known.end());
  }
  if (!of_program.empty()) {
    chunks.is_program = true;
    for (const uint64_t chunk : of_program) {
      if (chunk >= all.size() || pages_for_programs_ == 0) break;
      pages_for_programs_ -= files::kChunkSize;
      chunks.given.push_back(chunk);
    }
  } else if (size <= pages_for_data_ && will_be_read()) {
    pages_for_data_ -= size;
    for (const uint64_t chunk : all) chunks.given.push_back(chunk);
  }
}

void Prefetcher::learn() && {
  threads_.cancel();
  using enum Profile::UnseenNames;
  const auto unseen = ages_profiles_ ? age : keep;
  const bool ran_long = fetcher_.client().session.loop().now() > began_ + kLongRun;
  fetcher_.client().session.background().spawn([&profiles = profiles_, ran_long,
                                                fetcher = fetcher_.detached(), unseen, log = std::move(log_),
                                                lessons = std::move(lessons_)]() mutable {
    const UrgencyScope unhurried(Urgency::background);
    for (Lesson& lesson : lessons) {
      std::vector<const PathUse*> run;
      for (const PathUse& access : log.accesses() | std::views::drop(lesson.first)) {
        if (access.path.starts_with(lesson.scope)) run.push_back(&access);
      }
      if (lesson.profile.empty() && run.size() < kLeastWorthKeeping) continue;
      if (Profile latest = ran_long ? profiles.get(lesson.key) : Profile(); !latest.empty())
        lesson.profile = std::move(latest);
      if (!lesson.profile.learn(run, unseen) && !lesson.has_stale_hints) continue;
      lesson.profile.hints = fetcher.resolve(lesson.profile.likely(), lesson.profile.hints).hints;
      profiles.put(lesson.key, lesson.profile);
    }
  });
}

}  // namespace wick::mount
