// `wick du`: the bytes and files under each name of a directory, largest first.
#include <fmt/format.h>

#include <map>
#include <unordered_set>

#include "cli/output.h"
#include "cli/with_target.h"
#include "client/connect/text.h"
#include "client/names/name_calls.h"
#include "client/names/tree_walk.h"
#include "protocol/space.wick.h"

namespace wick::cli {
namespace {

struct Usage {
  uint64_t bytes = 0;
  uint64_t files = 0;
  uint64_t history_bytes = 0;  // Those of `bytes` that only history keeps.
};
using Usages = std::map<std::string, Usage>;
// Gives the usage that a name counts towards.
using Account = std::function<Usage&(const std::string& name)>;

// Counts each file once, however many names it has, and follows no link to a directory.
class Meter {
 public:
  explicit Meter(const Client& client) : client_(client), walk_(client) {}

  Result<void> add_entries(const Branch& parent, std::span<const Entry> entries, const Account& account) {
    for (const Entry& entry : entries) {
      Usage& usage = account(entry.name);
      if (entry.kind == EntryKind::file) add_file(entry.capability.object, entry.size, usage);
    }
    return descend(parent, entries, account,
                   [&](const Branch& child, const Account& of_child) { return add_tree(child, of_child); });
  }

  Result<void> add_tree(const Branch& branch, const Account& account) {
    return walk_.each_page(branch.directory(),
                           [&](std::span<const Entry> page) { return add_entries(branch, page, account); });
  }

  // Call these last, so that a file which still has a name does not count as history.
  Result<void> add_history(const Branch& branch, const Account& account) {
    WICK_TRY(add_kept(branch, {}, account));
    return walk_.each_page(branch.directory(), [&](std::span<const Entry> page) {
      return descend(branch, page, account, [&](const Branch& child, const Account& of_child) {
        return add_history(child, of_child);
      });
    });
  }

  Result<void> add_kept(const Branch& branch, proto::KeptRequest request, const Account& account) {
    do {
      const proto::KeptPage page =
          WICK_TRY(proto::DirectorySpaceStub(client_.session.kernel())
                       .list_kept(branch.directory(), request, {client_.deadline()}));
      std::vector<Entry> trees;
      for (const proto::KeptPage::Kept& kept : page.kept()) {
        if (kept.directory().empty()) {
          Usage& usage = account(kept.name());
          if (add_file(kept.file(), kept.size(), usage)) usage.history_bytes += kept.size();
          continue;
        }
        Entry& tree = trees.emplace_back();
        tree.name = kept.name();
        tree.kind = EntryKind::directory;
        tree.home = true;
        tree.capability = WICK_TRY(Capability::from_wire(kept.directory()));
        if (!seen_.insert(tree.capability.object).second) trees.pop_back();
      }
      WICK_TRY(descend(branch, trees, account, [&](const Branch& child, const Account& of_child) {
        return add_removed(child, of_child);
      }));
      request.set_after(page.after());
    } while (!request.after().empty());
    return {};
  }

  bool is_whole() const { return progress_.conclude(Result<void>(), {}).has_value(); }

 private:
  bool add_file(uint64_t file, uint64_t size, Usage& usage) {
    if (!seen_.insert(file).second) return false;
    usage.bytes += size;
    ++usage.files;
    return true;
  }

  Result<void> add_removed(const Branch& branch, const Account& account) {
    proto::KeptRequest request;
    request.set_if_removed(true);
    for (const bool entries : {false, true}) {
      request.set_entries(entries);
      // Each group sweeps at its own time, so a directory may go before the entry for it does.
      Result<void> added = add_kept(branch, request, account);
      if (!added && added.error().code != Code::not_found) return added;
    }
    return {};
  }

  // The top's children are taken one at a time, so that a file with several names always counts under the
  // first.
  Result<void> descend(const Branch& parent, std::span<const Entry> entries, const Account& account,
                       const std::function<Result<void>(const Branch&, const Account&)>& visit) {
    const auto is_own = [](const Entry& entry) { return entry.kind == EntryKind::directory && entry.home; };
    const size_t step = parent.depth() == 0 ? 1 : entries.size();
    for (; !entries.empty(); entries = entries.subspan(step)) {
      const Account of_child = [&](const std::string& /*name*/) -> Usage& {
        return account(entries.front().name);
      };
      WICK_TRY(walk_.descend(parent, entries.first(step), is_own, progress_, [&](const Branch& child) {
        return visit(child, parent.depth() == 0 ? of_child : account);
      }));
    }
    return {};
  }

  const Client& client_;
  TreeWalk walk_;
  std::unordered_set<uint64_t> seen_;
  TreeProgress progress_{print_error};
};

Result<void> print_usage(const Command& command, const Usages& usages, bool history) {
  std::vector<std::pair<std::string, Usage>> parts(usages.begin(), usages.end());
  std::ranges::stable_sort(parts, std::greater(), [](const auto& part) { return part.second.bytes; });
  const auto json_of = [&](const Usage& usage) {
    Json json{{"bytes", usage.bytes}, {"files", usage.files}};
    if (history) json["history_bytes"] = usage.history_bytes;
    return json;
  };
  Usage total;
  Json entries = Json::array();
  for (const auto& [name, usage] : parts) {
    total = {total.bytes + usage.bytes, total.files + usage.files, total.history_bytes + usage.history_bytes};
    entries.push_back({{"name", name}});
    entries.back().update(json_of(usage));
  }
  Json all = json_of(total);
  all["entries"] = entries;
  if (command.json()) return print_json(all);
  parts.emplace_back("total", total);
  for (const auto& [name, usage] : parts) {
    const std::string past =
        history ? fmt::format("{:>10} in history  ", size_text(usage.history_bytes)) : "";
    WICK_TRY(print_line(fmt::format("{:>10} {:>9} {}  {}{}", size_text(usage.bytes), usage.files,
                                    usage.files == 1 ? "file " : "files", past, printable(name))));
  }
  return {};
}

Result<void> measure(const Client& client, Meter& meter, const Target& target, bool history, Usages& usages) {
  const Account account = [&](const std::string& name) -> Usage& { return usages[name]; };
  const Result<Entry> top = Names(client).lookup(target);
  if (top && top->kind == EntryKind::directory) {
    WICK_TRY(meter.add_tree(Branch(top->capability), account));
    return history ? meter.add_history(Branch(top->capability), account) : Result<void>();
  }
  if (top) WICK_TRY(meter.add_entries(Branch(top->capability), {&*top, 1}, account));
  if (history && !target.names.empty() && (top || top.error().code == Code::not_found)) {
    proto::KeptRequest request;
    request.set_name(target.names.back());
    WICK_TRY(meter.add_kept(Branch(WICK_TRY(name_calls::resolve_parent(client, target))), request, account));
  }
  if (!top && usages.empty()) return fail(top.error());
  return {};
}

}  // namespace

Result<void> du_command(Command& command) {
  std::optional<std::string> text;
  command.argument("TARGET", text, "the directory or file (default: /, or in a mount the present folder)");
  bool history = false;
  command.flag("--history", history, "count replaced and removed files too");
  command.parse();
  const auto body = [&](Client& client, Names& /*names*/, const Target& target) -> Result<void> {
    Meter meter(client);
    Usages usages;
    WICK_TRY(measure(client, meter, target, history, usages));
    WICK_TRY(print_usage(command, usages, history));
    if (!meter.is_whole()) command.exit_with(kExitError);
    return {};
  };
  return with_target(command, text.value_or("."), body);
}

}  // namespace wick::cli
