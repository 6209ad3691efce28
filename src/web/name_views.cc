// Directories and files, for the page's browser of the name space.
#include <ranges>

#include "client/connect/text.h"
#include "platform/encoding.h"
#include "web/views.h"
#include "wick/names.h"

namespace wick::web {
namespace {

constexpr size_t kMostEntries = 1000;
constexpr size_t kMostText = 64 << 10;
constexpr uint64_t kLargestPreview = 64 << 20;

Result<Target> target_of(const Client& client, const std::string& path) {
  return Names(client).target('/' + path);
}

Result<Entry> look_up(const Client& client, const std::string& path, EntryKind kind) {
  Entry entry = WICK_TRY(Names(client).lookup(WICK_TRY(target_of(client, path))));
  if (entry.kind != kind) return fail(Code::invalid, "that is no " + std::string(kind_name(kind)));
  return entry;
}

Json entry_view(const Entry& entry) {
  Json view = {{"name", cli::printable(entry.name)},  {"key", to_hex(entry.name)},
               {"kind", kind_name(entry.kind)},       {"size", entry.size},
               {"modified", seconds(entry.modified)}, {"version", std::to_string(entry.version)}};
  if (entry.kind == EntryKind::symlink) view["points_to"] = cli::printable(entry.content);
  return view;
}

Result<std::string> first_bytes(const Client& client, const Entry& file, uint64_t size) {
  std::string bytes;
  WICK_TRY(Files(client).stream(file.file(), 0, std::min(size, file.size),
                                [&](const Bytes& piece) -> Result<void> {
                                  bytes += piece.view();
                                  return {};
                                }));
  return bytes;
}

}  // namespace

std::string printable_lines(std::string_view bytes) {
  std::string text;
  for (const auto piece : std::views::split(bytes, '\n')) {
    std::string_view line(piece.begin(), piece.end());
    line = line.substr(0, line.find_last_not_of('\r') + 1);
    line.remove_prefix(line.rfind('\r') + 1);
    for (size_t tab = 0; (tab = line.find('\t')) != std::string_view::npos; line.remove_prefix(tab + 1))
      text += cli::printable(line.substr(0, tab)) + '\t';
    text += cli::printable(line) + '\n';
  }
  if (!text.empty()) text.pop_back();
  return text;
}

Result<Json> directory_view(const Client& client, const std::string& path, std::string after) {
  const Entry directory = WICK_TRY(look_up(client, path, EntryKind::directory));
  Json view = {{"path", Json::array()}, {"more", false}, {"entries", Json::array()}};
  const Target target = WICK_TRY(target_of(client, path));
  for (const std::string& name : target.names) view["path"].push_back(cli::printable(name));
  Json& entries = view["entries"];
  for (;;) {
    const std::vector<Entry> page = WICK_TRY(Names(client).list_page(directory.capability, after));
    if (page.empty()) return view;
    for (const Entry& entry : page) {
      if (entries.size() == kMostEntries) {
        view["more"] = true;
        return view;
      }
      entries.push_back(entry_view(entry));
    }
    after = page.back().name;
  }
}

Result<Json> text_view(const Client& client, const std::string& path) {
  const Entry file = WICK_TRY(look_up(client, path, EntryKind::file));
  const std::string bytes = WICK_TRY(first_bytes(client, file, kMostText));
  if (bytes.contains('\0')) return Json{{"binary", true}};
  return Json{{"text", printable_lines(bytes)}, {"cut", file.size > kMostText}};
}

Result<std::string> file_bytes(const Client& client, const std::string& path) {
  const Entry file = WICK_TRY(look_up(client, path, EntryKind::file));
  if (file.size > kLargestPreview)
    return fail(Code::too_large,
                "files over " + size_text(kLargestPreview) + " have no preview; use `wick get`");
  return first_bytes(client, file, file.size);
}

}  // namespace wick::web
