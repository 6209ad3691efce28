// `wick backup` and its subcommands.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "backup/backup.h"
#include "cli/confirm.h"
#include "cli/entry_output.h"
#include "cli/file_transfer.h"
#include "cli/login_text.h"
#include "client/connect/local_files.h"
#include "client/connect/text.h"
#include "node/local/node_folders.h"
#include "platform/linux/spare_cores.h"

namespace wick::cli {
namespace {

// Each chunk is read once, so a larger cache would gain nothing.
constexpr SessionOptions kSession{.file_cache_bytes = 96 << 20};

Json summary_json(const backup::Summary& backup) {
  return {{"name", backup.name},   {"taken", backup.taken}, {"files", backup.files},
          {"bytes", backup.bytes}, {"users", backup.users}, {"lost_files", backup.lost_files}};
}

std::string summary_line(const backup::Summary& backup) {
  return fmt::format("{}  {} files, {}, {} users{}", backup.name, backup.files, size_text(backup.bytes),
                     backup.users,
                     backup.lost_files == 0 ? "" : fmt::format(", {} files lost", backup.lost_files));
}

Result<void> print_all(const Command& command, const std::vector<backup::Summary>& backups,
                       std::string_view remark) {
  Json list = Json::array();
  std::string lines;
  for (const backup::Summary& backup : backups) {
    list.push_back(summary_json(backup));
    lines += fmt::format("{}{}\n", summary_line(backup), remark);
  }
  return command.json() ? print_json(list) : write_out(lines);
}

// The line of progress has gone when it returns.
template <typename Work>
auto watched(Loop& loop, Work work) {
  Progress progress(loop);
  return work(backup::Watcher{progress.files, progress.bytes, print_error});
}

Path parse_with_folder(Command& command, const std::string& help) {
  std::string folder;
  command.argument("FOLDER", folder, help);
  command.parse();
  if (folder.empty()) command.wrong_usage("FOLDER needs a name");
  return std::filesystem::absolute(folder);
}

}  // namespace

Result<void> backup_create_command(Command& command) {
  const Path folder =
      parse_with_folder(command, "a local folder that is missing, empty, or has earlier backups");
  const auto create = [&](Client& client) -> Result<void> {
    WICK_TRY(command.use_cores(client.session, SpareCores::allowed() + 1));
    const backup::Created made = WICK_TRY(watched(command.loop(), [&](const backup::Watcher& watcher) {
      return backup::create(client, folder, watcher);
    }));
    if (!command.json())
      return print_line(fmt::format("{}; {} written", summary_line(made.backup), size_text(made.written)));
    Json report = summary_json(made.backup);
    report["written"] = made.written;
    return print_json(report);
  };
  return command.with_client(create, kSession);
}

Result<void> backup_list_command(Command& command) {
  const Path folder = parse_with_folder(command, "the folder with the backups");
  return command.on_loop([&]() -> Result<void> {
    return print_all(command, WICK_TRY(backup::list(command.loop(), folder)), "");
  });
}

Result<void> backup_verify_command(Command& command) {
  const Path folder = parse_with_folder(command, "the folder with the backups");
  return command.on_loop([&]() -> Result<void> {
    const auto verify = [&](const backup::Watcher& watcher) {
      return backup::verify(command.loop(), folder, watcher);
    };
    return print_all(command, WICK_TRY(watched(command.loop(), verify)), "; whole");
  });
}

Result<void> backup_restore_command(Command& command) {
  backup::RestoreOptions options;
  std::optional<std::string> given_logins;
  command.option("--only", options.only, "restore just this path, into a cluster that may be in use");
  command.option("--to", options.to, "where that path goes; by default where it was");
  command.option("--from", options.from, "the backup's name; by default the newest");
  command.option("--logins", given_logins,
                 "where to write the users' logins; by default logins in the cluster's folder");
  command.flag("--salvage", options.salvages, "restore what is left of a damaged backup");
  const Path folder = parse_with_folder(command, "the folder with the backups");
  if (options.to && !options.only) command.wrong_usage("--to goes with --only");
  if (given_logins && options.only) command.wrong_usage("--only restores no users");
  for (const auto& value : {options.only, options.to, given_logins}) {
    if (value && value->empty()) command.wrong_usage("a path cannot be empty");
  }
  if (!options.only && !given_logins) WICK_TRY(require_owner(command.folder()));
  const Path logins =
      given_logins ? std::filesystem::absolute(*given_logins) : command.folder().path / "logins";

  const auto restore = [&](Client& client) -> Result<void> {
    WICK_TRY(command.use_cores(client.session, SpareCores::allowed() + 1));
    const ClientSettings settings = WICK_TRY(read_client_settings(command.folder()));
    Json handed = Json::object();
    options.hand_out = [&](const std::string& user, const Login& login) -> Result<void> {
      const Path file = logins / (user + ".toml");
      if (const auto earlier = read_toml<LoginFile>(file);
          is_present(file) && (!earlier || earlier->login.admin_pass))
        return fail(Code::exists,
                    file.string() + " is not a user's login; name another folder with --logins");
      handed[user] = file.string();
      WICK_TRY(make_folders(logins));
      return replace_file(file, WICK_TRY(login_text(client, settings, login)), Access::owner);
    };
    const backup::Summary from = WICK_TRY(watched(command.loop(), [&](const backup::Watcher& watcher) {
      return backup::restore(client, folder, options, watcher);
    }));
    if (command.json()) return print_json({{"name", from.name}, {"taken", from.taken}, {"logins", handed}});
    return print_line(fmt::format(
        "restored {} as of {}{}", printable(options.only.value_or("the cluster")), time_text(from.taken),
        handed.empty() ? "" : "; the new logins are in " + printable(logins.string())));
  };
  return command.with_client(restore, kSession);
}

Result<void> backup_prune_command(Command& command) {
  std::optional<uint32_t> keep;
  bool yes = false;
  command.option("--keep", keep, "how many of the newest backups stay");
  command.flag("--yes", yes, "do not ask");
  const Path folder = parse_with_folder(command, "the folder with the backups");
  if (keep.value_or(0) == 0) command.wrong_usage("give --keep, with 1 or more");
  const auto ask = [&](const std::vector<std::string>& names) {
    return yes ? Result<void>()
               : confirm(fmt::format("Remove the backups {} for good?", fmt::join(names, ", ")));
  };
  return command.on_loop([&]() -> Result<void> {
    const backup::Pruned pruned = WICK_TRY(watched(command.loop(), [&](const backup::Watcher& watcher) {
      return backup::prune(command.loop(), folder, *keep, ask, watcher);
    }));
    if (command.json()) return print_json({{"removed", pruned.removed}, {"freed", pruned.freed}});
    return print_line(
        fmt::format("{} backups removed, and {} freed", pruned.removed.size(), size_text(pruned.freed)));
  });
}

}  // namespace wick::cli
