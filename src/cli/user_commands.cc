// wick user add, renew, remove and list. A user is an account with a file pass and a run pass, and a root
// directory of their own, which the administrator sees as /users/NAME.
#include <sys/stat.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/handout.h"
#include "cli/login_text.h"
#include "cli/output.h"
#include "client/connect/admin.h"
#include "client/connect/connect.h"
#include "client/connect/local_files.h"
#include "client/connect/settings.h"
#include "client/names/custody.h"
#include "node/local/node_folders.h"
#include "protocol/outage.h"
#include "wick/names.h"

namespace wick::cli {
namespace {

Result<void> check_user_name(const std::string& name) {
  if (check_node_name(name)) return {};
  return fail(Code::invalid,
              "a user's name is 1 to 63 letters, digits, '-', '_' and '.', starting with a letter or digit");
}

// Only an empty file, or an earlier login with the same root, may be replaced.
Result<void> require_nothing_to_lose(const Path& path, const std::function<Result<uint64_t>()>& own_root) {
  std::error_code ignored;
  if (!is_present(path) || std::filesystem::file_size(path, ignored) == 0) return {};
  if (const auto earlier = read_toml<LoginFile>(path);
      earlier && earlier->login.root.object == WICK_TRY(own_root()))
    return {};
  return fail(Code::exists, path.string() + " exists already; remove it, or name another file with --login");
}

// The words of the two commands that write a login.
class NewLogin {
 public:
  explicit NewLogin(Command& command) : command_(command) {
    command.argument("NAME", name, "the user's name");
    command.option("--login", file,
                   "where to write the login; by default logins/NAME.toml in the cluster's folder");
    command.parse();
    if (file && file->empty()) command.wrong_usage("--login needs a file's name");
  }

  Path path() const {
    return file ? std::filesystem::absolute(*file) : command_.folder().path / "logins" / (name + ".toml");
  }

  Result<Handout> prepare() {
    WICK_TRY(check_user_name(name));
    const Path to = path();
    // Reading a pipe would hang, and the new file would take the place of a device or of a link such as
    // /dev/stdout.
    if (struct stat status{}; ::lstat(to.c_str(), &status) == 0 && !S_ISREG(status.st_mode))
      return fail(Code::exists, to.string() + " is not a plain file; name another with --login");
    // A user's login can be made again, but not the founder's.
    if (const auto earlier = read_toml<LoginFile>(to); earlier && earlier->login.admin_pass)
      return fail(Code::exists, to.string() + " is an administrator's login; name another file with --login");
    settings_ = WICK_TRY(read_client_settings(command_.folder()));
    if (!file) WICK_TRY(require_owner(command_.folder()));
    WICK_TRY(make_folders(to.parent_path()));
    return Handout::open(to, "the login of " + name + " in " + settings_.cluster.port.text());
  }

  Result<std::string> text_of(const Client& client, const Login& login) const {
    return login_text(client, settings_, login);
  }

  Result<void> report() const {
    if (command_.json()) return print_json({{"name", name}, {"login", path().string()}});
    return print_line(printable(path().string()));
  }

  std::string name;
  std::optional<std::string> file;

 private:
  Command& command_;
  ClientSettings settings_;
};

Result<proto::Account> find_user(Admin& admin, const std::string& name) {
  const std::vector<proto::Account> accounts = WICK_TRY(admin.accounts());
  const auto account = std::ranges::find(accounts, name, &proto::Account::name);
  if (account == accounts.end() || !is_user(*account))
    return fail(Code::not_found, "there is no user " + name);
  return *account;
}

Result<Entry> working_root(Command& command, const Client& client, const std::string& name) {
  Names names(client);
  const bool was_there = names.lookup(usual_root(client, name)).has_value();
  Entry root = WICK_TRY(names.mkdir_with_parents(usual_root(client, name)));
  if (!was_there) command.note_change("/users/" + name + " has been made; give the command again to finish");
  if (const auto alive = names.directory_time(root.capability); !alive) {
    if (is_outage(alive.error())) return fail(alive.error());
    return fail(Code::exists, "/users/" + name +
                                  " has been revoked or destroyed; `wick cap recover` or `wick mv` it first");
  }
  return root;
}

// Nothing if the user has no root of their own, or it has been removed.
Result<std::optional<Capability>> own_root_of(const Client& client, const proto::Account& user) {
  if (!user.root().own()) return std::nullopt;
  const Result<Capability> own = present_capability(client.session, WICK_TRY(admin_pass_of(client)),
                                                    user.root().directory(), client.deadline());
  if (!own && own.error().code == Code::not_found) return std::nullopt;
  return WICK_TRY(Result<Capability>(own));
}

struct PresentRoot {
  Capability capability;
  std::optional<proto::Root> to_record = std::nullopt;
};

// A link's rights, and whether it still works, are not the administrator's to decide here.
Result<PresentRoot> present_root(Command& command, const Client& client, const proto::Account& user) {
  if (const auto own = WICK_TRY(own_root_of(client, user))) return PresentRoot{*own};
  const Entry usual = WICK_TRY(working_root(command, client, user.name()));
  if (usual.capability.object == user.root().directory()) return PresentRoot{usual.capability};
  return PresentRoot{usual.capability, root_at(usual)};
}

// As in a removal, a root is spared if it was a link, or is another user's too.
Result<Capability> revoke_root(const Client& client, const std::string& name, const Capability& root) {
  for (const proto::Account& each : WICK_TRY(WICK_TRY(Admin::of(client)).accounts())) {
    if (each.name() == name ? each.root().own() : each.root().directory() != root.object) continue;
    print_error("this user's root is shared, so it has not been revoked");
    return root;
  }
  const Capability pass = WICK_TRY(admin_pass_of(client));
  // A thief, or a renewal that was interrupted, may have revoked it meanwhile.
  for (const Instant deadline = client.deadline();;) {
    const Capability present = WICK_TRY(present_capability(client.session, pass, root.object, deadline));
    const Result<void> revoked = revoke_at_home(client.session, pass, present, deadline);
    const Result<Capability> next = present_capability(client.session, pass, root.object, deadline);
    if (revoked) return next;
    if (revoked.error().code != Code::bad_capability || next == present) return fail(revoked.error());
  }
}

}  // namespace

Result<void> user_add_command(Command& command) {
  NewLogin wanted(command);
  Handout handout = WICK_TRY(wanted.prepare());
  return command.with_client([&](Client& client) -> Result<void> {
    Admin admin = WICK_TRY(Admin::of(client));
    const Result<proto::Account> earlier = find_user(admin, wanted.name);
    if (earlier && !handout.is_second_try())
      return fail(Code::exists,
                  "there is already an account of that name; `wick user renew` gives it a new login");
    if (!earlier && earlier.error().code != Code::not_found) return fail(earlier.error());
    const auto own_root = [&]() -> Result<uint64_t> {
      const Result<Entry> root = Names(client).lookup(usual_root(client, wanted.name));
      if (!root && is_outage(root.error())) return fail(root.error());
      return root && root->home ? root->capability.object : 0;
    };
    if (wanted.file) WICK_TRY(require_nothing_to_lose(wanted.path(), own_root));
    const Entry root = WICK_TRY(working_root(command, client, wanted.name));
    WICK_TRY(handout.begin());
    const auto passes =
        admin.repeating(handout.is_second_try())
            .add_account(wanted.name, {ObjectKind::file_pass, ObjectKind::run_pass}, root_at(root));
    if (!passes) handout.note_failure(passes.error());
    if (!passes) return fail(passes.error());
    command.note_change("the user has been added, but has no login; give the command again to finish");
    // Adding the account has waited for the root's revocation, if its last user has only just been removed.
    const Capability now = WICK_TRY(working_root(command, client, wanted.name)).capability;
    if (!now.same_object(root.capability)) {
      // Nobody has the account's passes, so it is removed again.
      WICK_TRY(admin.remove_account(wanted.name, true));
      return fail(Code::incomplete, "/users/" + wanted.name + " has just been replaced: try again");
    }
    WICK_TRY(handout.finish(WICK_TRY(wanted.text_of(client, {now, passes->at(0), passes->at(1)}))));
    return wanted.report();
  });
}

Result<void> user_renew_command(Command& command) {
  bool keep_jobs = false;
  command.flag("--keep-jobs", keep_jobs, "for a login that has not leaked: spare its jobs, and its root");
  NewLogin wanted(command);
  Handout handout = WICK_TRY(wanted.prepare());
  return command.with_client([&](Client& client) -> Result<void> {
    Admin admin = WICK_TRY(Admin::of(client));
    const proto::Account user = WICK_TRY(find_user(admin, wanted.name));
    if (is_administrator(user))
      return fail(Code::denied, "an administrator's passes are replaced with `wick cap revoke`");
    const PresentRoot present = WICK_TRY(present_root(command, client, user));
    Capability root = present.capability;
    if (wanted.file)
      WICK_TRY(require_nothing_to_lose(wanted.path(), [&] { return Result<uint64_t>(root.object); }));
    const auto passes = WICK_TRY(admin.renew_account(
        wanted.name, keep_jobs ? Admin::OldJobs::go_on : Admin::OldJobs::end, present.to_record));
    command.note_change("the old login has ended; give the command again for a new one");
    if (!keep_jobs) root = WICK_TRY(revoke_root(client, wanted.name, root));
    WICK_TRY(handout.finish(WICK_TRY(wanted.text_of(client, {root, passes.at(0), passes.at(1)}))));
    return wanted.report();
  });
}

Result<void> user_remove_command(Command& command) {
  std::string name;
  command.argument("NAME", name, "the user's name");
  command.parse();
  WICK_TRY(check_user_name(name));
  return command.with_client([&](Client& client) -> Result<void> {
    Admin admin = WICK_TRY(Admin::of(client));
    const Result<proto::Account> user = find_user(admin, name);
    if (!user && user.error().code == Code::not_found) WICK_TRY(admin.finish_removals());
    WICK_TRY(Result<proto::Account>(user));
    WICK_TRY(admin.remove_account(name));
    if (user->has_root() && user->root().directory() == 0)
      print_error(
          "this user's root is not on record, so it has not been revoked; use `wick cap revoke` on it");
    return {};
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
