// `wick fsck`.
#include <fmt/format.h>

#include "cli/output.h"
#include "cli/with_target.h"
#include "client/names/name_check.h"
#include "client/names/renumbering.h"

namespace wick::cli {
namespace {

constexpr size_t kMaxProblemsInJson = 10'000;

std::string summary(const NameCensus& census) {
  std::string text =
      fmt::format("{} directories, {} files ({}), {} other names: {} problems", census.directories,
                  census.files, size_text(census.bytes), census.other_names, census.problems);
  const auto note = [&](uint64_t count, std::string_view what) {
    if (count > 0) text += fmt::format("\n{}: {}", what, count);
  };
  note(census.dead_links, "names for what has been revoked or removed (--json lists the revoked)");
  note(census.files_short_of_copies, "files that are waiting for a second copy");
  note(census.unreadable_directories, "directories that this login cannot read");
  for (const std::string& path : census.revoked_homes) {
    text += fmt::format("\n{}: not checked, as this home has been revoked; `wick cap recover` mends it",
                        printable(path));
  }
  return text;
}

Result<void> renumber(Command& command, const Client& client, const Capability& root) {
  command.note_change("some files may have been mended; give the command again to finish");
  const Renumbering done = WICK_TRY(renumber_files(client, root));
  if (command.json())
    return print_json(
        {{"renumbered_files", done.renumbered_files}, {"recounted_files", done.recounted_files}});
  return print_line(fmt::format("{} files got new inode numbers, and {} had their hard links counted",
                                done.renumbered_files, done.recounted_files));
}

}  // namespace

Result<void> fsck_command(Command& command) {
  std::optional<std::string> text;
  NameCheckOptions options;
  command.flag("--read", options.read_files, "also read and verify every byte");
  bool renumbers = false;
  command.flag("--renumber", renumbers,
               "instead, mend the inode numbers and link counts of earlier releases");
  command.argument("TARGET", text, "the directory to check; / by default");
  command.parse();
  return with_target(
      command, text.value_or("/"), [&](Client& client, Names& names, const Target& top) -> Result<void> {
        if (renumbers) return renumber(command, client, WICK_TRY(names.lookup(top)).capability);
        Json problems = Json::array();
        const NameCensus census = WICK_TRY(check_names(client, top, options, [&](const NameProblem& problem) {
          if (!command.json()) {
            std::ignore = print_line(printable(problem.path + ": " + problem.what));
          } else if (problems.size() < kMaxProblemsInJson) {
            problems.push_back({{"path", problem.path}, {"what", problem.what}});
          }
        }));
        if (census.problems > 0) command.exit_with(kExitError);
        if (!command.json()) return print_line(summary(census));
        return print_json({{"directories", census.directories},
                           {"files", census.files},
                           {"bytes", census.bytes},
                           {"other_names", census.other_names},
                           {"dead_links", census.dead_links},
                           {"files_short_of_copies", census.files_short_of_copies},
                           {"unreadable_directories", census.unreadable_directories},
                           {"revoked_homes", census.revoked_homes},
                           {"revoked_links", census.revoked_links},
                           {"problem_count", census.problems},
                           {"problems", problems}});
      });
}

}  // namespace wick::cli
