// The commands that list, make, move and remove names.
#include <fmt/format.h>

#include "cli/entry_output.h"
#include "cli/signals.h"
#include "cli/with_target.h"
#include "client/connect/name_guards.h"
#include "client/connect/node_names.h"
#include "client/connect/target_text.h"
#include "client/connect/transfers.h"
#include "client/names/own_times.h"
#include "client/names/trees.h"

namespace wick::cli {
namespace {

// Writes as it goes, so that a listing of any length starts at once and takes bounded memory.
class Listing {
 public:
  Listing(Command& command, const Client& client, bool detailed)
      : command_(command), client_(in_steps(client)), detailed_(detailed) {}

  Result<void> add(const Entry& entry) {
    waiting_.push_back(entry);
    return waiting_.size() < kWrittenAtOnce ? Result<void>() : flush();
  }

  Result<void> end() {
    WICK_TRY(flush());
    return command_.json() ? write_out(started_ ? "]\n" : "[]\n") : Result<void>();
  }

 private:
  static constexpr size_t kWrittenAtOnce = 256;

  Result<void> flush() {
    if (command_.json() || detailed_) WICK_TRY(give_own_times(client_, waiting_));
    std::string text;
    for (const Entry& entry : std::exchange(waiting_, {})) {
      if (command_.json()) {
        text += (std::exchange(started_, true) ? ",\n" : "[") + json_text(entry_json(entry));
      } else {
        text += (detailed_ ? entry_line(entry) : printable(entry.name)) + '\n';
      }
    }
    command_.begin_data();
    return write_out(text);
  }

  Command& command_;
  Client client_;
  bool detailed_;
  bool started_ = false;
  std::vector<Entry> waiting_;
};

Result<void> report(const Command& command, const Entry& entry) {
  return command.json() ? print_json(entry_json(entry)) : Result<void>();
}

Result<void> print_fields(const Json& fields) {
  std::string text;
  for (const auto& [name, value] : fields.items()) {
    if (value.is_null()) continue;
    const std::string shown = value.is_string() ? printable(value.get<std::string>()) : json_text(value);
    text += fmt::format("{:11} {}\n", name + ':', shown);
  }
  return write_out(text);
}

}  // namespace

Result<void> ls_command(Command& command) {
  std::optional<std::string> text;
  bool detailed = false;
  command.flag("-l,--long", detailed, "also show kind, mode, rights, size, version and time");
  command.argument("TARGET", text, "the directory to list (default: /, or in a mount the present folder)");
  command.parse();
  return with_target(
      command, text.value_or("."), [&](Client& client, Names& names, const Target& target) -> Result<void> {
        Listing listing(command, client, detailed);
        const auto listed = names.list(target, [&](const Entry& entry) { return listing.add(entry); });
        if (!listed && listed.error().code != Code::not_directory) return listed;
        if (!listed) WICK_TRY(listing.add(WICK_TRY(names.lookup(target))));
        return listing.end();
      });
}

Result<void> stat_command(Command& command) {
  std::string text;
  command.argument("TARGET", text, "a path or a capability");
  command.parse();
  return with_target(command, text, [&](Client& client, Names& names, const Target& target) -> Result<void> {
    Entry entry = WICK_TRY(names.lookup(target));
    if (entry.kind == EntryKind::directory) entry.modified = WICK_TRY(names.directory_time(entry.capability));
    Json fields = entry_json(entry);
    if (entry.kind == EntryKind::file && entry.capability.allows(kRead)) {
      fields["servers"] = WICK_TRY(Files(client).servers(entry.capability));
    }
    const Author author = WICK_TRY(names.author(target, entry.version));
    const Json who = author_json(NodeNames(command.folder()).named(author));
    for (const auto& [key, value] : who.items()) {
      if (command.json() || !value.is_null()) fields[key] = value;
    }
    if (command.json()) return print_json(fields);
    fields["mode"] = fmt::format("{:04o}", entry.mode);
    fields["modified"] = time_text(entry.modified);
    return print_fields(fields);
  });
}

Result<void> mkdir_command(Command& command) {
  std::string text;
  bool parents = false;
  command.flag("-p,--parents", parents, "make missing parents too; the directory may exist already");
  command.argument("TARGET", text, "the new directory");
  command.parse();
  return with_target(command, text, [&](Client&, Names& names, const Target& target) -> Result<void> {
    return report(command, WICK_TRY(parents ? names.mkdir_with_parents(target) : names.mkdir(target)));
  });
}

Result<void> mv_command(Command& command) {
  std::string old_name;
  std::string new_name;
  NameOptions options;
  command.option("--if-version", options.if_version,
                 "only if NEW has this version; 0: only if it is missing");
  command.argument("OLD", old_name, "the name that goes");
  command.argument("NEW", new_name, "the whole new name, not the directory to move it into");
  command.parse();
  return with_target(command, old_name, [&](Client&, Names& names, const Target& from) -> Result<void> {
    WICK_TRY(check_removable(old_name));
    WICK_TRY(check_fits(new_name, names, from));
    const Target to = WICK_TRY(names.target(new_name));
    return report(command, WICK_TRY(guarded_rename(names, from, to, options)));
  });
}

Result<void> ln_command(Command& command) {
  std::string source;
  std::string new_name;
  bool symbolic = false;
  NameOptions options;
  command.flag("-s,--symbolic", symbolic, "make a symlink that holds the text of SOURCE");
  command.option("--if-version", options.if_version,
                 "only if NEW has this version; 0: only if it is missing");
  command.argument("SOURCE", source, "a path or a capability");
  command.argument("NEW", new_name, "the name to enter or replace");
  command.parse();
  return with_target(
      command, new_name, [&](Client& client, Names& names, const Target& target) -> Result<void> {
        if (symbolic) {
          WICK_TRY(check_fits_file(new_name));
          return report(command, WICK_TRY(names.symlink(target, source, options)));
        }
        const Target from = WICK_TRY(names.target(source));
        WICK_TRY(check_fits(new_name, names, from));
        if (from.names.empty()) WICK_TRY(check_before_linking(client, from.start));
        const Entry old = from.names.empty() ? Entry{.capability = from.start} : WICK_TRY(names.lookup(from));
        if (old.kind == EntryKind::symlink)
          return report(command, WICK_TRY(names.symlink(target, old.content, options)));
        if (old.version != 0) options.mode = old.mode;
        return report(command, WICK_TRY(guarded_link(names, target, old.capability, options)));
      });
}

Result<void> rm_command(Command& command) {
  std::string text;
  bool recursive = false;
  std::optional<uint64_t> if_version;
  command.flag("-r,--recursive", recursive, "remove a directory with all that is in it");
  command.option("--if-version", if_version, "only if the name has this version");
  command.argument("TARGET", text, "the name to remove");
  command.parse();
  if (recursive && if_version) command.wrong_usage("--if-version cannot be used with -r");
  if (recursive) command.time_each_step();
  return with_target(command, text, [&](Client& client, Names& names, const Target& target) -> Result<void> {
    WICK_TRY(check_removable(text));
    Result<void> removed =
        recursive ? trees::remove(client, target, print_error) : names.unlink(target, if_version);
    if (!removed && !recursive && removed.error().code == Code::not_empty)
      removed.error().message += ": use -r";
    return removed;
  });
}

Result<void> seal_command(Command& command) {
  std::string text;
  std::string new_name;
  command.argument("TARGET", text, "the directory to copy");
  command.argument("NEW", new_name, "the name of the copy, which must not exist");
  command.parse();
  return with_target(command, text, [&](Client& client, Names& names, const Target& tree) -> Result<void> {
    const Target copy = WICK_TRY(names.target(new_name));
    return report(command,
                  WICK_TRY(trees::seal(client, tree, copy, [&] { wait_for_ending_signal(command.loop()); })));
  });
}

}  // namespace wick::cli
