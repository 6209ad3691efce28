#include "client/names/name_check.h"

#include <fmt/format.h>

#include <map>
#include <unordered_set>

#include "client/locate/locator.h"
#include "client/locate/name_groups.h"
#include "client/names/name_calls.h"
#include "client/names/tree_walk.h"
#include "protocol/file.wick.h"

namespace wick {
namespace {

using proto::AuditReply;

constexpr size_t kReadsAtOnce = 4;
constexpr int kSuspectsInACall = 4096;
constexpr int kFilesInASearch = 8192;
constexpr Duration kSearchTime = 10min;
constexpr size_t kShownOfDeepPath = 256;
constexpr size_t kMostRevokedLinks = 10'000;

class Checker {
 public:
  Checker(const Client& client, const NameCheckOptions& options,
          const std::function<void(const NameProblem&)>& report)
      : client_(client), options_(options), report_(report), stub_(client.session.kernel()), walk_(client) {}

  // Each level takes a stack, so what lies too deep is put off, and then checked as a tree of its own.
  Result<void> check_tree(const Capability& top) {
    WICK_TRY(check_directory(top, "", 0));
    while (!put_off_.empty()) {
      for (const auto& [directory, path] : std::exchange(put_off_, {}))
        WICK_TRY(check_directory(directory, path, 1));
    }
    return {};
  }

  Result<void> check_directory(const Capability& directory, const std::string& path, size_t depth) {
    // A directory that moves during the walk can be met twice.
    if (!reached_.insert(directory.object).second) return {};
    ++census.directories;
    proto::ListRequest request;
    std::optional<uint64_t> first_version;
    for (uint64_t listed = 0;;) {
      auto reply = stub_.audit(directory, request, {client_.deadline()});
      if (!reply) return depth == 0 ? fail(reply.error()) : pass_over(reply.error());
      if (!first_version) first_version = reply->directory_version();
      const std::vector<Entry> entries = WICK_TRY(judge_page(*reply, path));
      listed += entries.size();
      WICK_TRY(read_files(entries, path));
      const auto is_home = [](const Entry& entry) { return entry.home; };
      WICK_TRY(walk_.side_by_side(entries, is_home, [&](const Entry& child) -> Result<void> {
        if (depth < kMaxPathDepth)
          return check_directory(child.capability, path + '/' + child.name, depth + 1);
        put_off_.emplace_back(child.capability,
                              fmt::format("{}.../{}", path.substr(0, kShownOfDeepPath), child.name));
        return {};
      }));
      if (reply->page().more() && !entries.empty()) {
        request.set_after(entries.back().name);
        continue;
      }
      if (reply->directory_version() == first_version && reply->directory_entries() != listed) {
        problem(path, fmt::format("it has {} names, but counts {}", listed, reply->directory_entries()));
      }
      return {};
    }
  }

  Result<void> find_detached(const Capability& admin_pass, GroupId group) {
    const Port port = WICK_TRY(client_.session.locator().group_port(group, client_.deadline()));
    proto::CensusRequest suspects;
    const auto try_suspects = [&]() -> Result<void> {
      if (suspects.suspects().empty()) return {};
      const auto detached = WICK_TRY(stub_.census(admin_pass, suspects, {client_.deadline(), port}));
      for (const uint64_t object : detached.directories()) {
        problem(fmt::format("directory {:016x}", object), "no path leads to it");
      }
      suspects.Clear();
      return {};
    };
    for (proto::CensusRequest request;;) {
      const auto page = WICK_TRY(stub_.census(admin_pass, request, {client_.deadline(), port}));
      if (page.directories().empty()) return try_suspects();
      for (const uint64_t object : page.directories()) {
        if (!reached_.contains(object)) suspects.add_suspects(object);
        if (suspects.suspects_size() == kSuspectsInACall) WICK_TRY(try_suspects());
        request.set_after(object);
      }
    }
  }

  Result<void> find_nameless(const Capability& admin_pass, GroupId group) {
    const Port port = WICK_TRY(client_.session.locator().group_port(group, client_.deadline()));
    const proto::FileCensusStub files(client_.session.kernel());
    std::vector<uint64_t>& reached = files_reached_[group];
    std::ranges::sort(reached);
    proto::FileNumbers request;
    proto::FileNumbers suspects;
    do {
      const auto page = WICK_TRY(files.list_doubted(admin_pass, request, {client_.deadline(), port}));
      request.set_after(page.after());
      for (const uint64_t file : page.files()) {
        if (!std::ranges::binary_search(reached, file)) suspects.add_files(file);
      }
      if (suspects.files().empty() || (request.after() != 0 && suspects.files_size() < kFilesInASearch))
        continue;
      const Via via{client_.session.loop().now() + std::max<Duration>(client_.timeout, kSearchTime), port};
      const auto nameless = WICK_TRY(files.find_nameless(admin_pass, std::exchange(suspects, {}), via));
      for (int index = 0; index < nameless.files_size(); ++index) {
        std::string what = "it has lost its name";
        if (index < nameless.capabilities_size()) {
          what += "; link or destroy " + WICK_TRY(Capability::from_wire(nameless.capabilities(index))).text();
        }
        problem(fmt::format("file {:016x}", nameless.files(index)), std::move(what));
      }
    } while (request.after() != 0);
    return {};
  }

  NameCensus census;

 private:
  void problem(const std::string& path, std::string what) {
    ++census.problems;
    report_({path.empty() ? "/" : path, std::move(what)});
  }

  // For a directory that has just been removed, or that this login may not read.
  Result<void> pass_over(const Error& error) {
    if (error.code == Code::not_found) return {};
    if (error.code != Code::bad_capability && error.code != Code::denied) return fail(error);
    ++census.unreadable_directories;
    return {};
  }

  void judge(const Entry& entry, int verdict, const std::string& path) {
    const bool is_file = entry.kind == EntryKind::file;
    census.files += is_file ? 1 : 0;
    if (is_file) files_reached_[group_of(entry.capability.object)].push_back(entry.capability.object);
    census.bytes += is_file ? entry.size : 0;
    census.other_names += is_file || entry.home ? 0 : 1;
    if (verdict == AuditReply::REVOKED && (entry.home || census.revoked_links.size() < kMostRevokedLinks))
      (entry.home ? census.revoked_homes : census.revoked_links).push_back(path + '/' + entry.name);
    const auto fault = [&](const char* what) { problem(path + '/' + entry.name, what); };
    switch (verdict) {
      case AuditReply::GONE:
        if (is_file)
          return fault("its file has been destroyed or lost: remove the name, or restore a version");
        if (entry.home) return fault("its directory has been destroyed or lost: remove the name");
        [[fallthrough]];
      case AuditReply::REVOKED:
        ++census.dead_links;
        return;
      case AuditReply::SHORT_OF_COPIES:
        ++census.files_short_of_copies;
        return;
      case AuditReply::NO_COPY:
        return fault("no server that can be reached has a good copy of it");
      case AuditReply::UNREFERENCED:
        return fault("its file does not count this name, so it could be reclaimed: save it again");
      case AuditReply::WRONG_SIZE:
        return fault("its size is not that of its file");
      case AuditReply::MISCOUNTED:
        return fault("its count of hard links has been wrong since a recovery");
      case AuditReply::WRONG_PARENT:
        return fault("the directory records another parent");
      default:
        return;
    }
  }

  Result<std::vector<Entry>> judge_page(AuditReply& reply, const std::string& path) {
    if (reply.verdicts_size() != reply.page().entries_size())
      return fail(Code::corrupt, "the reply is malformed");
    std::vector<Entry> entries;
    for (int index = 0; index < reply.verdicts_size(); ++index) {
      entries.push_back(
          WICK_TRY(name_calls::entry_from(std::move(*reply.mutable_page()->mutable_entries(index)))));
      judge(entries.back(), reply.verdicts(index), path);
    }
    return entries;
  }

  Result<void> read_files(std::span<const Entry> entries, const std::string& path) {
    if (!options_.read_files) return {};
    return parallel_for(client_.session.loop(), entries.size(), kReadsAtOnce, [&](size_t index) {
      const Entry& entry = entries[index];
      if (entry.kind != EntryKind::file || !entry.capability.allows(kRead)) return Result<void>();
      const auto read =
          Files(client_).stream(entry.file(), 0, entry.size, [](const Bytes&) { return Result<void>(); });
      // A file that is gone or revoked has already been dealt with by the check of its name.
      if (!read && read.error().code != Code::not_found && read.error().code != Code::bad_capability) {
        problem(path + '/' + entry.name, "it cannot be read: " + read.error().message);
      }
      return Result<void>();
    });
  }

  const Client& client_;
  const NameCheckOptions& options_;
  const std::function<void(const NameProblem&)>& report_;
  proto::DirectoryStub stub_;
  TreeWalk walk_;
  std::unordered_set<uint64_t> reached_;
  std::map<GroupId, std::vector<uint64_t>> files_reached_;
  std::vector<std::pair<Capability, std::string>> put_off_;  // With their paths.
};

}  // namespace

Result<NameCensus> check_names(const Client& client, const Target& top, const NameCheckOptions& options,
                               const std::function<void(const NameProblem&)>& report) {
  const Capability directory = WICK_TRY(name_calls::resolve_directory(client, top.start, top.names));
  Checker checker(client, options, report);
  WICK_TRY(checker.check_tree(directory));
  if (directory.object == kRootDirectory && client.login.admin_pass) {
    WICK_TRY(for_each_name_group(
        client.session, *client.login.admin_pass, [&] { return client.deadline(); },
        [&](GroupId group) -> Result<void> {
          WICK_TRY(checker.find_detached(*client.login.admin_pass, group));
          return checker.find_nameless(*client.login.admin_pass, group);
        }));
  }
  return checker.census;
}

}  // namespace wick
