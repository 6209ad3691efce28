// `wick import`: a tar stream into a directory. The stream is read in order while earlier files are still
// being saved, and a file gets its name only once all of it has been read.
#include <fcntl.h>
#include <fmt/format.h>

#include <map>
#include <ranges>
#include <set>

#include "cli/file_transfer.h"
#include "cli/output.h"
#include "cli/tar.h"
#include "cli/with_target.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/offloaded.h"

namespace wick::cli {
namespace {

using Type = TarEntry::Type;
using Place = std::vector<std::string>;  // The names from the top.

constexpr size_t kSavedAtOnce = 64;

Result<Place> place_of(const std::string& path) {
  Place place;
  for (const auto piece : std::views::split(path, '/')) {
    const std::string name(piece.begin(), piece.end());
    if (name.empty() || name == ".") continue;
    if (name == "..") return fail(Code::invalid, "it would lie outside the target");
    WICK_TRY(check_name(name));
    place.push_back(name);
  }
  if (place.size() > kMaxPathDepth) return fail(Code::name_too_long, "it lies too deep");
  return place;
}

NameOptions attributes_of(const TarEntry& entry) { return {.mode = entry.mode, .modified = entry.modified}; }

class Importer {
 public:
  Importer(const Client& client, Target top, TarReader& tar)
      : client_(client), top_(std::move(top)), tar_(tar) {}

  Result<void> read_all() {
    directories_[{}] = {WICK_TRY(names_.mkdir_with_parents(top_)).capability};
    while (outcome_) {
      auto entry = offloaded(loop_, [&] { return tar_.next(); });
      if (!entry) outcome_ = fail(entry.error());
      if (!entry || !*entry) break;
      note(**entry, take(**entry));
    }
    savers_.join();
    WICK_TRY(outcome_);
    // Directories' times are set last and from the bottom up, since changing a name changes its directory's
    // time.
    for (const auto& [place, directory] : std::views::reverse(directories_)) {
      if (directory.entry) WICK_TRY(finish_directory(place, *directory.entry));
    }
    if (left_out_ == 0) return {};
    return fail(Code::invalid,
                fmt::format("the rest was imported, but {} special files were not", left_out_));
  }

 private:
  struct Directory {
    Capability capability;
    std::optional<TarEntry> entry = std::nullopt;
  };

  void note(const TarEntry& entry, const Result<void>& result) {
    if (outcome_ && !result) outcome_ = fail(result.error().code, entry.path + ": " + result.error().message);
  }

  // Makes the directories above it that the stream has not named.
  Result<Target> target_of(const Place& place) {
    Target target = top_;
    for (Place above; const std::string& name : place) {
      auto found = directories_.find(above);
      if (found == directories_.end())
        found = directories_.emplace(above, WICK_TRY(make_directory(target))).first;
      target = {found->second.capability, {name}};
      above.push_back(name);
    }
    return target;
  }

  Result<Directory> make_directory(const Target& target) {
    return Directory{WICK_TRY(names_.mkdir_with_parents(target)).capability};
  }

  Result<void> take(const TarEntry& entry) {
    const Place place = WICK_TRY(place_of(entry.path));
    // If the archive has two entries for one name, the later must win, so it waits for the earlier to be
    // saved.
    saved_.wait_for([&] { return !saving_.contains(place) && saving_.size() < kSavedAtOnce; });
    const Target target = WICK_TRY(target_of(place));
    switch (entry.type) {
      case Type::directory:
        if (!directories_.contains(place)) directories_.emplace(place, WICK_TRY(make_directory(target)));
        directories_[place].entry = entry;
        break;
      case Type::file:
        in_background(entry, place, [=, this, draft = WICK_TRY(read_draft(entry.size))]() -> Result<Entry> {
          return names_.save(target, WICK_TRY(draft->upload()), attributes_of(entry));
        });
        break;
      case Type::symlink:
        in_background(entry, place,
                      [=, this] { return names_.symlink(target, entry.link, attributes_of(entry)); });
        break;
      case Type::hard_link:
        return link(entry, target);
      case Type::special:
        print_error(entry.path + " is not a file, a directory or a link");
        ++left_out_;
    }
    return {};
  }

  Result<void> link(const TarEntry& entry, const Target& target) {
    const Place original = WICK_TRY(place_of(entry.link));
    saved_.wait_for([&] { return !saving_.contains(original); });
    const Entry found = WICK_TRY(names_.lookup(WICK_TRY(target_of(original))));
    if (found.kind == EntryKind::directory)
      return fail(Code::is_directory, "it is a hard link to a directory");
    WICK_TRY(found.kind == EntryKind::symlink ? names_.symlink(target, found.content, attributes_of(entry))
                                              : names_.link(target, found.capability, attributes_of(entry)));
    return {};
  }

  Result<std::shared_ptr<Draft>> read_draft(uint64_t size) {
    std::shared_ptr<Draft> draft = Files(client_).draft();
    WICK_TRY(draft->truncate(size));
    while (const auto block = WICK_TRY(offloaded(loop_, [&] { return tar_.read(); }))) {
      WICK_TRY(draft->write(block->offset, block->bytes));
      progress_.bytes += block->bytes.size();
    }
    if (draft->size() != size) return fail(Code::corrupt, "it has more bytes than its header says");
    ++progress_.files;
    return draft;
  }

  void in_background(const TarEntry& entry, const Place& place, std::function<Result<Entry>()> save) {
    saving_.insert(place);
    savers_.spawn([=, this, save = std::move(save)] {
      if (const auto saved = save(); !saved) note(entry, fail(saved.error()));
      saving_.erase(place);
      saved_.notify_all();
    });
  }

  Result<void> finish_directory(const Place& place, const TarEntry& entry) {
    const Target target = WICK_TRY(target_of(place));
    if (target.names.empty()) return {};
    WICK_TRY(names_.set_attributes(target, attributes_of(entry)));
    if (!entry.sealed) return {};
    Target aside = target;
    aside.names.back() = fmt::format(".wick-{:016x}", loop_.random_below(UINT64_MAX));
    WICK_TRY(names_.rename(target, aside));
    WICK_TRY(names_.seal(aside, target));
    return names_.remove_tree(aside);
  }

  const Client& client_;
  Target top_;
  TarReader& tar_;
  Loop& loop_ = client_.session.loop();
  Names names_{client_};
  std::map<Place, Directory> directories_;
  std::set<Place> saving_;
  Signal saved_{loop_};
  Result<void> outcome_;
  size_t left_out_ = 0;
  Progress progress_{loop_};
  Threads savers_{loop_};
};

}  // namespace

Result<void> import_command(Command& command) {
  std::string path;
  std::string text;
  command.argument("FILE", path, "the tar file; - for stdin");
  command.argument("TARGET", text, "the directory to put its contents in; made if it is missing");
  command.parse();
  const Descriptor input(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!input) return system_error("cannot read " + path);
  TarReader tar = WICK_TRY(TarReader::open(input.get()));
  return with_target(command, text, [&](Client& client, Names&, const Target& target) {
    return Importer(client, target, tar).read_all();
  });
}

}  // namespace wick::cli
