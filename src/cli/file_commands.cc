// The commands that copy files in and out.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "cli/durable.h"
#include "cli/entry_output.h"
#include "cli/file_transfer.h"
#include "cli/temporary_files.h"
#include "cli/with_target.h"
#include "client/connect/text.h"
#include "client/connect/transfers.h"
#include "client/files/file_cache.h"
#include "platform/linux/offloaded.h"

namespace wick::cli {
namespace {

constexpr Duration kShowEvery = 250ms;
constexpr Duration kReleaseTime = 300ms;
constexpr int kPipeSize = 1 << 20;
// A command reads nothing twice, so its cache only has to cover what is read ahead.
constexpr SessionOptions kTransferOptions{.file_cache_bytes = 64 << 20, .draft_bytes = 48 << 20};

bool is_folder(const Path& path) {
  std::error_code ignored;
  return std::filesystem::is_directory(path, ignored);
}

// A pipe never counts as short, since it may have any length and take any time.
bool is_short_file(const Path& path) {
  std::error_code ignored;
  return path != "-" && std::filesystem::file_size(path, ignored) <= kShortTransfer;
}

Result<void> write_range(Command& command, const Client& client, const File& file, uint64_t offset,
                         uint64_t size, uint64_t& copied) {
  const auto print = [&](std::string_view bytes) {
    command.begin_data();
    return write_out(bytes);
  };
  size = std::min(size, file.size - std::min(offset, file.size));
  if (size > kShortTransfer) {
    // A usual pipe is smaller than a chunk, so both its ends would sleep several times for each.
    if (fcntl(STDOUT_FILENO, F_GETPIPE_SZ) < kPipeSize) fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeSize);
    return copy_out(in_steps(client), file, offset, size, copied, print);
  }
  // The whole range is read before any is written, so that a slow reader of the output does not use up the
  // timeout.
  std::vector<Bytes> pieces;
  WICK_TRY(Files(client).stream(file, offset, size, [&](const Bytes& piece) -> Result<void> {
    pieces.push_back(piece);
    return {};
  }));
  for (const Bytes& piece : pieces)
    WICK_TRY(offloaded(client.session.loop(), [&] { return print(piece.view()); }));
  return {};
}

Result<void> print_file(Command& command, const Client& client, const File& file, uint64_t offset,
                        uint64_t size, uint64_t& copied) {
  WICK_TRY(write_range(command, client, file, offset, size, copied));
  // A mount says whether it takes a new file only once its opener has closed every copy.
  return offloaded(client.session.loop(),
                   [] { return close_written(Descriptor(STDOUT_FILENO), "the output"); });
}

Result<void> report(const Command& command, const Progress& progress, Json fields = Json::object()) {
  if (!command.json()) return {};
  fields["files"] = progress.files;
  fields["bytes"] = progress.bytes;
  return print_json(fields);
}

Result<void> put(const Command& command, Client& client, const Path& local, const Target& target,
                 bool recursive) {
  Progress progress(client.session.loop());
  if (local != "-" && is_folder(local)) {
    if (!recursive) return fail(Code::is_directory, local.string() + " is a folder; use -r to copy a tree");
    WICK_TRY(put_tree(client, local, target, progress));
    return report(command, progress, {{"unchanged", progress.unchanged}});
  }
  return report(command, progress, entry_json(WICK_TRY(put_file(client, local, target, progress))));
}

Result<Entry> lookup_file(Names& names, const Target& target, bool recursive) {
  Entry entry = WICK_TRY(names.lookup(target));
  if (recursive || entry.kind == EntryKind::file) return entry;
  if (entry.kind == EntryKind::directory)
    return fail(Code::is_directory, "it is a directory; `get -r` copies a tree");
  if (entry.kind == EntryKind::symlink) return fail(Code::invalid, "it is a symlink to " + entry.content);
  return fail(Code::invalid, "it is not a file");
}

}  // namespace

Progress::Progress(Loop& loop) : threads_(loop) {
  if (isatty(STDERR_FILENO) == 0) return;
  threads_.spawn([this, &loop, started = loop.now()] {
    loop.sleep_for(kShowEvery);
    while (true) {
      loop.sleep_for(kShowEvery);
      show(loop.now() - started);
    }
  });
}

Progress::~Progress() {
  if (shown_) std::ignore = write_all(STDERR_FILENO, "\r\033[K");
}

void Progress::show(Duration elapsed) {
  const auto rate =
      static_cast<uint64_t>(static_cast<double>(bytes) / std::chrono::duration<double>(elapsed).count());
  const std::string extent =
      expected_bytes > 0 ? fmt::format("of {} ({}%)", size_text(expected_bytes), bytes * 100 / expected_bytes)
                         : fmt::format("in {} files", files);
  std::ignore =
      write_all(STDERR_FILENO, fmt::format("\r{} {}, {}/s\033[K", size_text(bytes), extent, size_text(rate)));
  shown_ = true;
}

Result<void> put_command(Command& command) {
  std::string local;
  std::string text;
  bool recursive = false;
  command.flag("-r,--recursive", recursive, "copy the tree LOCAL as TARGET, removing nothing there");
  command.argument("LOCAL", local, "the file to save; - for stdin");
  command.argument("TARGET", text, "its name, or a directory to put it in");
  command.parse();
  if (!is_short_file(local)) command.time_each_step();
  const auto body = [&](Client& client, Names& names, Target target) -> Result<void> {
    if (must_be_directory(text) && (local == "-" || !is_folder(local))) {
      const Entry directory = WICK_TRY(names.lookup(target));
      if (directory.kind != EntryKind::directory) return fail(Code::not_directory, "it is not a directory");
      target = {directory.capability};
    }
    Result<void> outcome = put(command, client, local, target, recursive);
    // Tells the servers that they need not keep what a failed upload left there.
    client.session.file_cache().errands.join(client.session.loop().now() + kReleaseTime);
    return outcome;
  };
  return with_target(command, text, body, kTransferOptions);
}

Result<void> get_command(Command& command) {
  std::string text;
  std::string local;
  bool recursive = false;
  command.flag("-r,--recursive", recursive, "copy the tree TARGET as LOCAL, removing nothing there");
  command.argument("TARGET", text, "the file to fetch");
  command.argument("LOCAL", local, "its local name, or a folder to put it in; - for stdout");
  command.parse();
  if (std::error_code ignored; std::filesystem::is_other(local, ignored)) command.time_each_step();
  if (local != "-") remove_temporaries_on_signal();
  const auto body = [&](Client& client, Names& names, const Target& target) -> Result<void> {
    const Entry entry = WICK_TRY(lookup_file(names, target, recursive && local != "-"));
    Progress progress(client.session.loop());
    if (entry.kind == EntryKind::file) {
      progress.expected_bytes = entry.size;
      if (local == "-") return print_file(command, client, entry.file(), 0, entry.size, progress.bytes);
      const bool into_folder = !target.names.empty() && is_folder(local);
      WICK_TRY(get_file(for_transfer(client, entry.size), entry,
                        into_folder ? Path(local) / target.names.back() : Path(local), progress));
    } else {
      WICK_TRY(get_tree(in_steps(client), entry, local, progress));
    }
    return report(command, progress);
  };
  return with_target(command, text, body, kTransferOptions);
}

Result<void> cat_command(Command& command) {
  std::string text;
  uint64_t offset = 0;
  std::optional<uint64_t> length;
  command.option("--offset", offset, "start at this byte");
  command.option("--length", length, "print at most this many bytes");
  command.argument("TARGET", text, "the file to print");
  command.parse();
  const auto body = [&](Client& client, Names& names, const Target& target) -> Result<void> {
    const File file = WICK_TRY(lookup_file(names, target, false)).file();
    uint64_t copied = 0;
    return print_file(command, client, file, offset, length.value_or(file.size), copied);
  };
  return with_target(command, text, body, kTransferOptions);
}

}  // namespace wick::cli
