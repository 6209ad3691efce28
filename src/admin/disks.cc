#include "admin/disks.h"

#include <fmt/format.h>

#include "admin/observer.h"
#include "client/names/after_change.h"
#include "node/disk/listed_disks.h"
#include "node/local/node_process.h"
#include "servers/process/sandbox/machine_view.h"

namespace wick {
namespace {

using proto::DiskState;

constexpr Duration kAskEvery = 200ms;
constexpr Duration kPatience = 2s;
constexpr std::string_view kListChanged = "the change to its list of disks stands";

Result<ListedNode> find_own_server(const Folder& folder, const std::string& name) {
  ListedNode node{WICK_TRY(read_node_file(folder, name)), name};
  if (node.role != Role::server) return fail(Code::invalid, name + " is not a server");
  WICK_TRY(require_owner(folder));
  return node;
}

Result<void> change_list(const Folder& folder, const std::string& server,
                         const std::function<Result<void>(DiskList&)>& change) {
  const Descriptor turn = WICK_TRY(lock_folder(folder));
  DiskList list = WICK_TRY(read_disk_list(folder, server));
  WICK_TRY(change(list));
  return write_disk_list(folder, server, list);
}

const DiskState* find_disk(const proto::NodeStorage& storage, const std::string& path) {
  const auto found = std::ranges::find(storage.disks(), path, &DiskState::path);
  return found == storage.disks().end() ? nullptr : &*found;
}

// `unavailable` if the server does not run.
Result<void> await_storage(LinuxLoop& loop, const Folder& folder, const ListedNode& server, Instant deadline,
                           const std::function<bool(const proto::NodeStorage&)>& holds) {
  Observer observer = WICK_TRY(Observer::open(loop, folder));
  for (; node_pid(folder, server.name); loop.sleep_for(kAskEvery)) {
    if (const auto storage = observer.storages({&server, 1}, kPatience).front(); storage && holds(*storage))
      return {};
    if (loop.now() >= deadline)
      return fail(Code::timeout,
                  server.name + " has not finished, and goes on; `wick status` shows its disks");
  }
  return fail(Code::unavailable, server.name + " is not running; give the command again once it is");
}

// A disk is hidden only from the jobs that start once it is listed.
Result<void> require_unseen_by_jobs(const Folder& folder, const std::string& path) {
  std::error_code error;
  const Path real = std::filesystem::canonical(path, error);
  if (error || !path.starts_with('/')) return {};
  WICK_TRY(require_private_place(real));
  for (const ListedNode& node : WICK_TRY(list_nodes(folder))) {
    if (node.role != Role::processor || !node_pid(folder, node.name)) continue;
    if (!WICK_TRY(process::MachineView::take(WICK_TRY(read_settings(folder)).jobs_see)).shows(real)) break;
    return fail(Code::denied,
                fmt::format("jobs that are running on {0} could read {1}; stop {0}, add the disk, "
                            "and start {0} again, which then hides it",
                            node.name, path));
  }
  return {};
}

// A server that is stopped reads the list when it starts.
Result<void> unless_stopped(const Result<void>& awaited) {
  return !awaited && awaited.error().code == Code::unavailable ? Result<void>()
                                                               : after_change(awaited, kListChanged);
}

}  // namespace

std::string state_name(const DiskState& disk) {
  std::string name = DiskState::State_Name(disk.state());
  for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
  return name;
}

Result<void> require_private_place(const Path& path) {
  std::error_code error;
  const Path real = std::filesystem::weakly_canonical(path, error);
  if (!WICK_TRY(process::MachineView::take({})).shows(real)) return {};
  return fail(Code::denied,
              fmt::format("{} lies among the installed programs, which all jobs on this machine are "
                          "shown; keep a server's data elsewhere, such as in /srv or /var/lib",
                          path.string()));
}

Result<void> add_server_disks(LinuxLoop& loop, const Folder& folder, const std::string& server,
                              std::span<const std::string> paths, Instant deadline) {
  const ListedNode node = WICK_TRY(find_own_server(folder, server));
  const NodeConfig config = WICK_TRY(read_node_config(folder, server));
  std::vector<std::string> listed;
  for (const std::string& path : paths) listed.push_back(WICK_TRY(listed_path(folder, server, path)));
  for (const std::string& path : listed) WICK_TRY(require_unseen_by_jobs(folder, path));
  std::map<std::string, uint64_t> ids;
  WICK_TRY(change_list(folder, server, [&](DiskList& list) -> Result<void> {
    WICK_TRY(add_disks(loop, folder, config, listed, list));
    for (const std::string& path : listed) ids[path] = WICK_TRY(id_of_disk(loop, folder, config, path));
    return {};
  }));
  std::string trouble;
  const Result<void> awaited =
      await_storage(loop, folder, node, deadline, [&](const proto::NodeStorage& storage) {
        return std::ranges::all_of(listed, [&](const std::string& path) {
          const DiskState* disk = find_disk(storage, path);
          trouble =
              disk == nullptr || disk->trouble().empty() ? "" : path + " is listed, but " + disk->trouble();
          // For a second, the state may be that of the disk that was there before.
          return disk != nullptr && disk->state() == DiskState::WORKING && disk->id() == ids[path];
        });
      });
  return !awaited && !trouble.empty() ? fail(Code::incomplete, trouble) : unless_stopped(awaited);
}

Result<void> retire_server_disk(LinuxLoop& loop, const Folder& folder, const std::string& server,
                                const std::string& path, bool at_once, Instant deadline) {
  const ListedNode node = WICK_TRY(find_own_server(folder, server));
  const std::string listed = WICK_TRY(listed_path(folder, server, path));
  WICK_TRY(change_list(folder, server, [&](DiskList& list) -> Result<void> {
    if (std::erase(list.disks, listed) + std::erase(list.retiring, listed) == 0)
      return fail(Code::not_found,
                  fmt::format("{} has no disk {}; `wick status` lists them", server, listed));
    if (list.disks.empty())
      return fail(Code::invalid,
                  fmt::format("that is the last disk of {}; add another, or retire the server", server));
    if (!at_once) list.retiring.push_back(listed);
    return {};
  }));
  // The command may run for days, in which somebody may add the disk again.
  const auto is_wanted = [&](const DiskList& list) { return std::ranges::count(list.disks, listed) > 0; };
  const auto is_wanted_again = [&] {
    return is_wanted(read_disk_list(folder, server).value_or(DiskList{{}}));
  };
  if (!at_once) {
    const Result<void> emptied =
        await_storage(loop, folder, node, deadline, [&](const proto::NodeStorage& storage) {
          const DiskState* disk = find_disk(storage, listed);
          if (is_wanted_again() || (disk != nullptr && disk->state() == DiskState::EMPTIED)) return true;
          return (disk == nullptr || !disk->trouble().empty()) && !storage.is_checking() &&
                 storage.files_short_of_copies() == 0;
        });
    WICK_TRY(after_change(emptied, kListChanged));
    const Result<void> unlisted = change_list(folder, server, [&](DiskList& list) -> Result<void> {
      if (is_wanted(list)) return fail(Code::exists, listed + " has been added again, and stays");
      std::erase(list.retiring, listed);
      return {};
    });
    WICK_TRY(is_wanted_again() ? unlisted : after_change(unlisted, kListChanged));
  }
  return unless_stopped(await_storage(loop, folder, node, deadline, [&](const proto::NodeStorage& storage) {
    return find_disk(storage, listed) == nullptr || is_wanted_again();
  }));
}

Result<void> give_inner_disks(LinuxLoop& loop, const Folder& folder, std::optional<uint32_t> count) {
  std::optional<size_t> of_first;
  for (const ListedNode& node : WICK_TRY(list_nodes(folder))) {
    if (node.role != Role::server) continue;
    Result<DiskList> read = read_disk_list(folder, node.name);
    // The server says what is wrong with its list when it starts.
    if (!read && !count) continue;
    DiskList list = WICK_TRY(std::move(read));
    const size_t has = std::ranges::count_if(
        list.disks, [](const std::string& path) { return path.starts_with(kInnerDiskPrefix); });
    const size_t wanted = count ? *count : is_present(folder.log(node.name)) ? 0 : of_first.value_or(0);
    if (!of_first) of_first = has;
    std::vector<std::string> paths;
    for (size_t number = 0; has + paths.size() < wanted; ++number) {
      const std::string path = fmt::format("{}{}", kInnerDiskPrefix, number);
      if (std::ranges::count(list.disks, path) + std::ranges::count(list.retiring, path) == 0)
        paths.push_back(path);
    }
    if (paths.empty()) continue;
    std::erase(list.disks, kOwnFolder);
    WICK_TRY(add_disks(loop, folder, WICK_TRY(read_node_config(folder, node.name)), paths, list));
    WICK_TRY(write_disk_list(folder, node.name, list));
  }
  return {};
}

}  // namespace wick
