// Reading through the name cache. How much a miss brings along follows from the measured round trip: as much
// as can be handled in about that time, and more after each further miss in the same directory. A directory
// that is too large for that fills up from its start, a page with each miss.
#include <algorithm>

#include "client/claims/claimant.h"
#include "client/leases/permits.h"
#include "client/locate/locator.h"
#include "client/names/leased_names.h"
#include "client/names/name_calls.h"
#include "protocol/directory_cache.wick.h"

namespace wick {
namespace {

constexpr Duration kTimeForAnEntry = 1us;
constexpr size_t kPageEntries = 1024;
// Pages grow with each miss, so that a few lookups fetch little and many lookups need few calls.
constexpr uint32_t kPageGrowthForEachMiss = 8;
constexpr size_t kNamesRemembered = 4096;
constexpr size_t kMostWarmedAtOnce = 64;
// Another job's fetch may be waiting for a claim that this job keeps until its own lookup has ended.
constexpr Duration kPatienceWithOthersFetch = 250ms;
// A mirror makes the directory's next change wait for this node. One that only writes a file there would gain
// nothing by it.
constexpr Duration kLongestPauseInARow = 200ms;
constexpr uint32_t kMissesBeforeMirroring = 3;

using Answer = CachedDirectory::Answer;

auto read_name(std::string_view name) {
  return [name](const CachedDirectory& cached) {
    const Answer* answer = cached.find(name);
    return answer == nullptr ? std::nullopt : std::optional<Answer>(std::in_place, *answer);
  };
}

auto read_mirror(std::string_view name, Instant now) {
  return [name, now](const CachedDirectory& cached) -> std::optional<Answer> {
    const Answer* answer = cached.mirror ? cached.mirror->find(name, now) : nullptr;
    return answer == nullptr ? std::nullopt : std::optional<Answer>(std::in_place, *answer);
  };
}

std::optional<int64_t> read_time(const CachedDirectory& cached) { return cached.modified; }

}  // namespace

std::shared_ptr<NameCache> NameCache::create(Session& session) {
  return std::make_shared<LeasedNames>(session);
}

LeasedNames::LeasedNames(Session& session)
    : session_(session),
      leases_(session.leases()),
      hits_(session.loop().counter("name_cache_hits_total")),
      misses_(session.loop().counter("name_cache_misses_total")),
      directories_(session.options().name_cache_bytes, session.loop().counter("name_cache_names"),
                   session.permits().removed),
      fetched_(session.loop()),
      releaser_(session.loop()) {
  leases_.add_cache(*this);
}

template <typename Value, typename Read>
std::optional<Leased<Value>> LeasedNames::peek(const Capability& directory, Read read, Instant asked) {
  const CachedDirectory* cached = directories_.find(directory);
  if (cached == nullptr) return std::nullopt;
  std::optional<Value> value = read(*cached);
  if (!value) return std::nullopt;
  const Instant ends = leases_.use(group_of(directory.object));
  if (ends <= asked) return std::nullopt;
  ++hits_;
  return Leased<Value>{std::move(*value), ends};
}

template <typename Value, typename Read>
Result<std::optional<Leased<Value>>> LeasedNames::recover(const Client& client, const Capability& directory,
                                                          Read read) {
  const Instant asked = session_.loop().now();
  if (auto hit = peek<Value>(directory, read, asked)) return hit;
  const Instant deadline = client.deadline();
  const CachedDirectory* cached = directories_.find(directory);
  if (cached == nullptr) {
    const auto on_its_way = [&](const Fetch& each) {
      return each.object == directory.object && each.wants_whole;
    };
    fetched_.wait_for(
        [&] { return std::ranges::none_of(fetches_, on_its_way) || directories_.find(directory); },
        std::min(deadline, asked + kPatienceWithOthersFetch));
  } else if (read(*cached)) {
    WICK_TRY(leases_.catch_up(group_of(directory.object), deadline));
  }
  return peek<Value>(directory, read, asked);
}

Result<Leased<Answer>> LeasedNames::lookup(const Client& client, const Capability& directory,
                                           std::string_view name) {
  if (auto hit = WICK_TRY(recover<Answer>(client, directory, read_name(name)))) return std::move(*hit);
  // A mirror's notice does not say which names have changed, so nobody may keep its answers.
  const Instant now = session_.loop().now();
  if (auto hit = peek<Answer>(directory, read_mirror(name, now), now))
    return Leased<Answer>{std::move(hit->value), {}};
  auto fetched = fetch(client, directory, request_for(directory, name));
  // The directory itself has gone.
  if (!fetched && fetched.error().code == Code::not_found) return Leased<Answer>{};
  if (!fetched) return fail(std::move(fetched).error());
  return peek<Answer>(directory, read_name(name), session_.loop().now())
      .value_or(Leased<Answer>{std::move(fetched->entry), {}});
}

Result<Leased<int64_t>> LeasedNames::directory_time(const Client& client, const Capability& directory) {
  if (!directory.allows(kRead))
    return Leased<int64_t>{WICK_TRY(name_calls::describe(client, directory)).modified()};
  const auto read_own = [&](const CachedDirectory& cached) {
    return cached.modified ? std::nullopt : cached.time_for(claimant_of(client));
  };
  if (const auto own = peek<int64_t>(directory, read_own, session_.loop().now()))
    return Leased<int64_t>{own->value};
  if (const auto hit = WICK_TRY(recover<int64_t>(client, directory, read_time))) return *hit;
  proto::FetchRequest request = request_for(directory, {});
  // The time is leased along with any page.
  request.set_page_limit(std::max(request.page_limit(), 1U));
  const Fetched fetched = WICK_TRY(fetch(client, directory, std::move(request)));
  return known_directory_time(directory).value_or(Leased<int64_t>{fetched.modified, {}});
}

std::optional<Leased<int64_t>> LeasedNames::known_directory_time(const Capability& directory) {
  return peek<int64_t>(directory, read_time, session_.loop().now());
}

Result<Leased<std::vector<Entry>>> LeasedNames::list_page(const Client& client, const Capability& directory,
                                                          std::string_view after, Instant began) {
  using Page = std::vector<Entry>;
  const auto read_page = [&](const CachedDirectory& cached) { return cached.page(after, kPageEntries); };
  const Instant asked = session_.loop().now();
  if (auto hit = WICK_TRY(recover<Page>(client, directory, read_page))) return std::move(*hit);
  const auto read_mirrored_page = [&](const CachedDirectory& cached) {
    const bool serves = cached.mirror && cached.mirror->can_list(after, began, session_.loop().now());
    return serves ? cached.mirror->page(after, kPageEntries) : std::nullopt;
  };
  if (auto hit = peek<Page>(directory, read_mirrored_page, asked))
    return Leased<Page>{std::move(hit->value), {}};
  // Tasks that list a directory at the same time share each call, unless that call was sent before they
  // asked.
  for (const Instant deadline = client.deadline();;) {
    const auto found = std::ranges::find_if(shared_pages_, [&](const auto& each) {
      return each->directory == directory && each->after == after;
    });
    if (found == shared_pages_.end()) return fetch_page(client, directory, after);
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the list lets go of it during the wait.
    const std::shared_ptr<SharedPage> shared = *found;
    if (!fetched_.wait_for([&] { return std::ranges::count(shared_pages_, shared) == 0; }, deadline))
      return fail(Code::timeout, "the servers did not answer in time");
    if (auto hit = peek<Page>(directory, read_page, asked)) return std::move(*hit);
    // Its lease is left out, since a notice may have come while this thread waited for its turn.
    if (shared->sent > asked && shared->page) return *shared->page;
  }
}

Result<Leased<std::vector<Entry>>> LeasedNames::fetch_page(const Client& client, const Capability& directory,
                                                           std::string_view after) {
  const auto shared = std::make_shared<SharedPage>(directory, std::string(after), session_.loop().now());
  const auto place = shared_pages_.insert(shared_pages_.end(), shared);
  const Finally done([&] {
    shared_pages_.erase(place);
    fetched_.notify_all();
  });
  proto::FetchRequest request = after.empty() ? request_for(directory, {}) : proto::FetchRequest();
  request.set_whole_limit(after.empty() ? UINT32_MAX : 0);
  request.set_lists(true);
  request.set_page_after(std::string(after));
  request.set_page_limit(UINT32_MAX);
  ask_to_mirror(directory, request);
  Fetched fetched = WICK_TRY(fetch(client, directory, request));
  request.clear_mirror_suffices();
  if (fetched.lacks_page) fetched = WICK_TRY(fetch(client, directory, std::move(request)));
  if (fetched.lacks_page) return fail(Code::corrupt, "the reply is malformed");
  if (shared.use_count() > 2 && !fetched.passed_own_claims) shared->page = {fetched.page.value, {}};
  return std::move(fetched.page);
}

Result<std::optional<Answer>> LeasedNames::lookup_if_popular(const Client& client,
                                                             const Capability& directory,
                                                             std::string_view name, bool last) {
  if (!leases_.worth_taking()) return std::nullopt;
  auto hit = last ? WICK_TRY(recover<Answer>(client, directory, read_name(name)))
                  : peek<Answer>(directory, read_name(name), session_.loop().now());
  if (hit) return std::optional<Answer>(std::in_place, std::move(hit->value));
  asked_lately_.resize(kNamesRemembered);
  const size_t hash = std::hash<std::string_view>()(name) ^ directory.object * 0x9e3779b97f4a7c15;
  const auto tag = static_cast<uint32_t>(hash >> 32);
  if (std::exchange(asked_lately_[hash % kNamesRemembered], tag) != tag) return std::nullopt;
  proto::FetchRequest request;
  request.set_name(std::string(name));
  request.set_unless_hot(last);
  if (last)
    return std::optional<Answer>(std::in_place, WICK_TRY(fetch(client, directory, std::move(request))).entry);
  // One call walks the rest of the path, where fetching its names in turn would take a round trip for each.
  if (warming_.size() < kMostWarmedAtOnce && warming_.insert(tag).second) {
    warmers_.spawn([this, client, directory, request = std::move(request), tag] {
      const Finally done([&] { warming_.erase(tag); });
      if (const auto known = recover<Answer>(client, directory, read_name(request.name())); known && !*known)
        std::ignore = fetch(client, directory, request);
    });
  }
  return std::nullopt;
}

const Mirror* LeasedNames::mirror_of(const Capability& directory) {
  const CachedDirectory* cached = directories_.find(directory);
  return cached == nullptr ? nullptr : cached->mirror.get();
}

void LeasedNames::ask_to_mirror(const Capability& directory, proto::FetchRequest& request) {
  const Mirror* mirror = mirror_of(directory);
  request.set_mirrored_at(mirror != nullptr ? mirror->index() : 0);
  request.set_mirror_suffices(mirror != nullptr &&
                              (request.lists() ? mirror->has_page(request.page_after()) : mirror->whole()));
}

proto::FetchRequest LeasedNames::request_for(const Capability& directory, std::string_view name) {
  proto::FetchRequest request;
  request.set_name(std::string(name));
  const uint64_t entries = std::max(round_trip_, kLeastRoundTrip) / kTimeForAnEntry;
  CachedDirectory* cached = directories_.find(directory);
  if (cached == nullptr) {
    request.set_whole_limit(entries);
    request.set_subtree_limit(entries);
  } else if (!cached->whole()) {
    request.set_whole_limit(std::min<uint64_t>(entries << std::min(++cached->misses, 16U), UINT32_MAX));
    request.set_page_after(cached->through());
    request.set_page_limit(kPageGrowthForEachMiss * (cached->misses - 1));
    const Instant now = session_.loop().now();
    if (std::exchange(cached->last_miss, now) < now - kLongestPauseInARow) cached->misses_in_a_row = 0;
    ++cached->misses_in_a_row;
  }
  if (name.empty() || (cached != nullptr && cached->misses_in_a_row >= kMissesBeforeMirroring))
    ask_to_mirror(directory, request);
  // A build reads an output of each job, and looks at the directory before it starts the next.
  if (request.mirrored_at() != 0 && cached != nullptr)
    request.set_wants_outputs(std::exchange(cached->files_read_by_catch_up, cached->files_read) !=
                              cached->files_read);
  return request;
}

Result<LeasedNames::Fetched> LeasedNames::fetch(const Client& client, const Capability& directory,
                                                proto::FetchRequest request) {
  ++misses_;
  const GroupId group = group_of(directory.object);
  if (group < kFirstNameGroup ||
      directory.port != WICK_TRY(session_.locator().group_port(group, client.deadline()))) {
    return fail(Code::bad_capability, "the capability is not for a directory of this cluster");
  }
  const std::shared_ptr<Fetch> record = begin_fetch({directory.object, request.whole_limit() != 0});
  request.set_claimant(claimant_of(client));
  const Leases::Ticket ticket = leases_.ask(group, *request.mutable_lease());
  auto reply =
      WICK_TRY(proto::DirectoryCacheStub(session_.kernel()).fetch(directory, request, {client.deadline()}));
  // The estimate follows the shortest recent call, since handshakes, losses and large replies only add to the
  // round trip.
  const Duration took = session_.loop().now() - ticket.sent;
  round_trip_ = round_trip_ == 0s ? std::min<Duration>(took / 2, 10ms) : std::min(took, round_trip_ * 9 / 8);

  std::vector<proto::FetchedDirectory> directories = WICK_TRY(directories_in(reply));
  if (directories.empty()) return fail(Code::corrupt, "the reply is malformed");

  const proto::FetchedDirectory& asked = directories.front();
  Fetched fetched{.modified = asked.modified(),
                  .lacks_page = !asked.has_page(),
                  .passed_own_claims = reply.passed_own_claims()};
  for (const auto* entries : {&asked.found(), &asked.entries()}) {
    for (const proto::NameEntry& entry : *entries) {
      if (entry.name() == request.name())
        fetched.entry = WICK_TRY(name_calls::entry_from(proto::NameEntry(entry)));
      if (request.lists())
        fetched.page.value.push_back(WICK_TRY(name_calls::entry_from(proto::NameEntry(entry))));
    }
  }
  if (!WICK_TRY(keep_all(ticket, reply.grant(), directories, *record))) return fetched;
  keep_outputs(group, reply);
  if (!request.lists()) return fetched;
  if (asked.has_changes()) {
    const Mirror* mirror = fetched.lacks_page ? mirror_of(directory) : nullptr;
    if (mirror == nullptr || mirror->index() < asked.changes().index()) return fetched;
    std::optional<std::vector<Entry>> page = mirror->page(request.page_after(), kPageEntries);
    fetched.lacks_page = !page;
    if (page) fetched.page.value = *std::move(page);
    return fetched;
  }
  // A page is as fresh as the cache only if the cache has taken all of it.
  const CachedDirectory* cached = directories_.find(directory);
  const auto is_cached = [&](const Entry& entry) {
    const Answer* answer = cached->find(entry.name);
    return answer != nullptr && *answer && (*answer)->version == entry.version;
  };
  if (cached != nullptr && std::ranges::all_of(fetched.page.value, is_cached))
    fetched.page.fresh_until = leases_.use(group);
  return fetched;
}

std::shared_ptr<LeasedNames::Fetch> LeasedNames::begin_fetch(Fetch fetch) {
  const auto record = fetches_.insert(fetches_.end(), std::move(fetch));
  return {&*record, [this, record](Fetch*) {
            fetches_.erase(record);
            fetched_.notify_all();
          }};
}

Result<std::vector<proto::FetchedDirectory>> directories_in(const proto::FetchReply& reply) {
  std::vector<proto::FetchedDirectory> directories(reply.directories_size());
  for (int index = 0; proto::FetchedDirectory & each : directories) {
    if (!each.ParseFromString(reply.directories(index++)) ||
        (each.page().has_through() && each.page().through() <= each.page().after()))
      return fail(Code::corrupt, "the reply is malformed");
  }
  return directories;
}

}  // namespace wick
