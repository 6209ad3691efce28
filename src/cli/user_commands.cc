// wick user add, remove and list. A user is an account with a file pass and a run pass, and a root directory
// of their own, which the administrator sees as /users/NAME.
#include <sys/stat.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/output.h"
#include "client/connect/admin.h"
#include "client/connect/connect.h"
#include "client/connect/local_files.h"
#include "client/connect/seeds.h"
#include "client/connect/settings.h"
#include "client/locate/locator.h"
#include "node/local/node_folders.h"
#include "protocol/outage.h"
#include "wick/names.h"

namespace wick::cli {
namespace {

Target home_of(const Client& client, const std::string& name) { return {client.login.root, {"users", name}}; }

Result<void> check_user_name(const std::string& name) {
  if (check_node_name(name)) return {};
  return fail(Code::invalid,
              "a user's name is 1 to 63 letters, digits, '-', '_' and '.', starting with a letter or digit");
}

// The passes do not tell, since their holder can destroy them. A processor's account has a name that no user
// can.
bool is_user(const proto::Account& account) { return check_user_name(account.name()).has_value(); }

bool is_administrator(const proto::Account& account) {
  return std::ranges::count(account.kinds(), std::to_underlying(ObjectKind::admin_pass)) != 0;
}

// A root that is a link to a shared tree, or that is another user's root too, is not this user's to lose.
Result<void> revoke_own_root(const Client& client, const std::string& name,
                             const std::vector<proto::Account>& accounts) {
  Names names(client);
  const Entry root = WICK_TRY(names.lookup(home_of(client, name)));
  bool shared = !root.home;
  WICK_TRY(names.list({client.login.root, {"users"}}, [&](const Entry& other) {
    shared |= other.name != name && other.capability.same_object(root.capability) &&
              std::ranges::count(accounts, other.name, &proto::Account::name) > 0;
    return Result<void>();
  }));
  if (!shared) WICK_TRY(names.revoke(home_of(client, name)));
  return {};
}

// Only an empty file, or an earlier login of the same user, may be replaced.
Result<void> require_nothing_to_lose(const Client& client, const std::string& name, const Path& path) {
  std::error_code ignored;
  if (!is_present(path) || std::filesystem::file_size(path, ignored) == 0) return {};
  if (const auto earlier = read_toml<LoginFile>(path)) {
    const Result<Entry> root = Names(client).lookup(home_of(client, name));
    if (!root && is_outage(root.error())) return fail(root.error());
    if (root && root->home && root->capability.same_object(earlier->login.root)) return {};
  }
  return fail(Code::exists, path.string() + " exists already; remove it, or name another file with --login");
}

}  // namespace

Result<void> user_add_command(Command& command) {
  std::string name;
  std::optional<std::string> login_file;
  command.argument("NAME", name, "the user's name");
  command.option("--login", login_file,
                 "where to write the login; by default logins/NAME.toml in the cluster's folder");
  command.parse();
  WICK_TRY(check_user_name(name));
  if (login_file && login_file->empty()) command.wrong_usage("--login needs a file's name");
  const Path path = login_file ? std::filesystem::absolute(*login_file)
                               : command.folder().path / "logins" / (name + ".toml");
  // Reading a pipe would hang, and the new file would take the place of a device or of a link such as
  // /dev/stdout.
  if (struct stat status{}; ::lstat(path.c_str(), &status) == 0 && !S_ISREG(status.st_mode))
    return fail(Code::exists, path.string() + " is not a plain file; name another with --login");
  // A user's login can be made again, but not the founder's.
  if (const auto earlier = read_toml<LoginFile>(path); earlier && earlier->login.admin_pass)
    return fail(Code::exists, path.string() + " is an administrator's login; name another file with --login");
  const ClientSettings settings = WICK_TRY(read_client_settings(command.folder()));
  if (!login_file) WICK_TRY(require_owner(command.folder()));
  WICK_TRY(make_folders(path.parent_path()));

  return command.with_client([&](Client& client) -> Result<void> {
    Admin admin = WICK_TRY(Admin::of(client));
    if (login_file) WICK_TRY(require_nothing_to_lose(client, name, path));
    const Capability root = WICK_TRY(Names(client).mkdir_with_parents(home_of(client, name))).capability;
    if (auto alive = Names(client).directory_time(root); !alive) {
      if (is_outage(alive.error())) return fail(alive.error());
      return fail(
          Code::exists,
          "/users/" + name + " has been revoked or destroyed; `wick cap recover` or `wick mv` it first");
    }
    const auto passes = WICK_TRY(admin.add_account(name, {ObjectKind::file_pass, ObjectKind::run_pass}));
    const LoginFile login{settings.cluster.port,
                          lasting_seeds(settings.seed_names, *client.session.locator().known()),
                          {root, passes.at(0), passes.at(1)}};
    if (const auto written =
            replace_file(path, "# A Wick login. Keep it private.\n" + toml_text(login), Access::owner);
        !written) {
      // The login could not be written, so nobody has the account's passes, and it is removed again.
      std::ignore = admin.remove_account(name);
      return written;
    }
    if (command.json()) return print_json({{"name", name}, {"login", path.string()}});
    return print_line(printable(path.string()));
  });
}

Result<void> user_remove_command(Command& command) {
  std::string name;
  command.argument("NAME", name, "the user's name");
  command.parse();
  WICK_TRY(check_user_name(name));
  return command.with_client([&](Client& client) -> Result<void> {
    Admin admin = WICK_TRY(Admin::of(client));
    const std::vector<proto::Account> accounts = WICK_TRY(admin.accounts());
    const auto account = std::ranges::find(accounts, name, &proto::Account::name);
    if (account == accounts.end() || !is_user(*account)) {
      WICK_TRY(admin.finish_removals());
      return fail(Code::not_found, "there is no user " + name);
    }
    // An administrator's root is the top, so whatever /users has at that name is not theirs to lose.
    if (is_administrator(*account)) return admin.remove_account(name);
    // Revoking the user's root ends others' links to it. That comes before the removal, so that a failure can
    // be retried.
    const Result<void> revoked = revoke_own_root(client, name, accounts);
    if (!revoked && is_outage(revoked.error())) return fail(revoked.error());
    WICK_TRY(admin.remove_account(name));
    if (!revoked && revoked.error().code == Code::not_found) {
      print_error("/users/" + name +
                  " is not there, so it has not been revoked; if it was moved, use `wick cap revoke` on it");
    }
    if (revoked || revoked.error().code != Code::bad_capability) return {};
    return fail(Code::incomplete, "the user has been removed, but had revoked /users/" + name +
                                      " themselves, so that name no longer leads to their files");
  });
}

Result<void> user_list_command(Command& command) {
  command.parse();
  return command.with_client([&](Client& client) -> Result<void> {
    Json users = Json::array();
    for (const proto::Account& account : WICK_TRY(WICK_TRY(Admin::of(client)).accounts())) {
      if (!is_user(account)) continue;
      const bool administrator = is_administrator(account);
      users.push_back({{"name", account.name()}, {"account", account.number()}, {"admin", administrator}});
      if (!command.json())
        WICK_TRY(print_line(printable(account.name()) + (administrator ? " (administrator)" : "")));
    }
    return command.json() ? print_json(users) : Result<void>();
  });
}

}  // namespace wick::cli
