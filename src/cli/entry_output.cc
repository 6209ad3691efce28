#include "cli/entry_output.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "client/names/own_times.h"

namespace wick::cli {
namespace {

std::string mode_text(const Entry& entry) {
  std::string text = "?rwxrwxrwx";
  text[0] = std::string_view("?-dl")[static_cast<size_t>(entry.kind)];
  for (size_t bit = 0; bit < 9; ++bit) {
    if ((entry.mode >> bit & 1) == 0) text[9 - bit] = '-';
  }
  return text;
}

}  // namespace

std::string time_text(int64_t nanoseconds) {
  if (nanoseconds == kUnknownTime) return fmt::format("{:20}", "?");
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}",
                     fmt::gmtime(static_cast<std::time_t>(nanoseconds / 1'000'000'000)));
}

Json entry_json(const Entry& entry) {
  Json json = {{"name", entry.name},       {"kind", kind_name(entry.kind)},
               {"capability", nullptr},    {"rights", rights_text(entry.capability.rights)},
               {"version", entry.version}, {"size", entry.size},
               {"mode", entry.mode},       {"modified", entry.modified},
               {"sealed", entry.sealed}};
  if (entry.kind == EntryKind::symlink) {
    json["points_to"] = entry.content;
  } else {
    json["capability"] = entry.capability.text();
  }
  if (entry.modified == kUnknownTime) json["modified"] = nullptr;
  if (entry.end_unseen) json["end_unseen"] = true;
  if (entry.is_reserved) json["reserved"] = true;
  if (entry.kind == EntryKind::directory && entry.version != 0) json["home"] = entry.home;
  return json;
}

Json author_json(const Author& author) {
  if (author.user.empty()) return {{"user", nullptr}, {"node", nullptr}, {"job", nullptr}};
  return {{"user", author.user}, {"node", author.node}, {"job", author.job == 0 ? Json() : Json(author.job)}};
}

std::string author_text(const Author& author) {
  if (author.user.empty()) return "";
  return fmt::format(" by {} on {}{}", printable(author.user), printable(author.node),
                     author.job == 0 ? "" : fmt::format(" in job {}", author.job));
}

std::string entry_line(const Entry& entry) {
  std::string line = fmt::format(
      "{} {:4} {:>12} {:>7} {} {}", mode_text(entry), rights_text(entry.capability.rights), entry.size,
      fmt::format("v{}", entry.version), time_text(entry.modified), printable(entry.name));
  if (entry.kind == EntryKind::symlink) line += " -> " + printable(entry.content);
  if (entry.end_unseen) line += "  (end unseen)";
  return line;
}

}  // namespace wick::cli
