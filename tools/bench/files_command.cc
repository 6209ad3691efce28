// `wick bench files`: how fast a running cluster saves and names fresh files, and gives them back to a client
// with an empty cache. Every file is read back and compared.
#include <fmt/format.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/output.h"
#include "client/connect/text.h"
#include "platform/encoding.h"
#include "platform/random.h"
#include "tools/bench/client_threads.h"
#include "tools/bench/times.h"
#include "wick/names.h"

namespace wick::cli {
namespace {

constexpr size_t kBlockSize = 256 << 10;
constexpr size_t kStampEvery = 4 << 10;
// On the second level of the name space, so that they lie in all the name groups.
constexpr size_t kDirectories = 24;

struct Options {
  uint64_t size = 4 << 10;
  size_t writers = 1;
  size_t threads = 4;
  Duration duration = 3s;
};

// Random bytes with the file's number and the offset written all through them: no two pages are the same, and
// making or checking them costs little beside the work that is measured.
class Pattern {
 public:
  Pattern(uint64_t seed, uint64_t size) : block_(std::min<uint64_t>(size, kBlockSize), '\0'), size_(size) {
    Random(seed).fill({reinterpret_cast<uint8_t*>(block_.data()), block_.size()});
  }

  std::string_view block_at(uint64_t file, uint64_t offset) {
    for (size_t at = 0; at + 2 * sizeof(uint64_t) <= block_.size(); at += kStampEvery) {
      put_big_endian(&block_[at], file);
      put_big_endian(&block_[at + sizeof file], offset + at);
    }
    return std::string_view(block_).substr(0, size_ - offset);
  }

 private:
  std::string block_;
  uint64_t size_;
};

class FilesBench {
 public:
  FilesBench(Command& command, const Options& options, ClientSettings settings)
      : command_(command), options_(options), settings_(std::move(settings)), saved_(options.writers) {}

  Result<void> run(const Client& client, const Target& top) {
    for (size_t index = 0; index < std::min(kDirectories, options_.writers); ++index) {
      directories_.push_back(
          WICK_TRY(Names(client).mkdir_with_parents(top.child(std::to_string(index)))).capability);
    }
    Json figures = {{"size", options_.size}, {"writers", options_.writers}};
    figures["save"] = WICK_TRY(measure(&FilesBench::write_files));
    figures["read"] = WICK_TRY(measure(&FilesBench::read_files));
    if (command_.json()) return print_json(figures);
    for (const char* phase : {"save", "read"}) {
      const Json& one = figures[phase];
      WICK_TRY(print_line(fmt::format("{} {:9.1f} files/s {:8.1f} MB/s   p50 {:.3f} ms   p99 {:.3f} ms",
                                      phase, double{one["per_second"]}, double{one["mb_per_second"]},
                                      double{one["p50_ms"]}, double{one["p99_ms"]})));
    }
    return {};
  }

 private:
  using Phase = Result<void> (FilesBench::*)(const Client&, size_t writer, Times&);

  uint64_t number_of(size_t writer, uint64_t turn) const { return turn * options_.writers + writer; }
  Target name_of(size_t writer, uint64_t turn) const {
    return {directories_[writer % directories_.size()], {std::to_string(number_of(writer, turn))}};
  }

  Result<void> write_files(const Client& client, size_t writer, Times& times) {
    Loop& loop = client.session.loop();
    Pattern pattern(seed_, options_.size);
    const Instant end = loop.now() + options_.duration;
    for (Instant began = loop.now(); began < end || times.empty(); began = loop.now()) {
      const std::unique_ptr<Draft> draft = Files(client).draft();
      for (uint64_t offset = 0; offset < options_.size; offset += kBlockSize) {
        WICK_TRY(draft->write(offset, pattern.block_at(number_of(writer, times.size()), offset)));
      }
      WICK_TRY(Names(client).save(name_of(writer, times.size()), WICK_TRY(draft->upload())));
      times.push_back(loop.now() - began);
    }
    saved_[writer] = times.size();
    return {};
  }

  Result<void> read_files(const Client& client, size_t writer, Times& times) {
    Loop& loop = client.session.loop();
    Pattern pattern(seed_, options_.size);
    while (times.size() < saved_[writer]) {
      const Instant began = loop.now();
      const Entry entry = WICK_TRY(Names(client).lookup(name_of(writer, times.size())));
      uint64_t matched = 0;
      WICK_TRY(Files(client).stream(entry.file(), 0, entry.size, [&](const Bytes& block) -> Result<void> {
        if (block.view() == pattern.block_at(number_of(writer, times.size()), matched))
          matched += block.size();
        return {};
      }));
      if (matched != options_.size || entry.size != options_.size)
        return fail(Code::corrupt, "a file came back with the wrong bytes");
      times.push_back(loop.now() - began);
    }
    return {};
  }

  // Each phase has new sessions, so nothing is read from a cache.
  Result<Json> measure(Phase phase) {
    const size_t threads = std::min(options_.threads, options_.writers);
    std::vector<Times> times(options_.writers);
    const Instant began = command_.loop().now();
    WICK_TRY(
        bench::on_client_threads(command_.loop(), settings_, command_.timeout(), threads,
                                 [&](const Result<Client>& connected, size_t thread) -> Result<void> {
                                   const Client client = WICK_TRY(connected);
                                   const size_t own = (options_.writers - thread + threads - 1) / threads;
                                   return parallel_for(client.session.loop(), own, own, [&](size_t index) {
                                     const size_t writer = index * threads + thread;
                                     return (this->*phase)(client, writer, times[writer]);
                                   });
                                 }));
    const double seconds = (command_.loop().now() - began) / 1.0s;
    const SortedTimes all(times);
    const double rate = static_cast<double>(all.count()) / seconds;
    return Json{{"files", all.count()},
                {"per_second", rate},
                {"mb_per_second", rate * static_cast<double>(options_.size) / 1e6},
                {"p50_ms", all.percentile_ms(50)},
                {"p99_ms", all.percentile_ms(99)}};
  }

  Command& command_;
  const Options& options_;
  ClientSettings settings_;
  uint64_t seed_ = command_.loop().random_below(UINT64_MAX);
  std::vector<Capability> directories_;
  std::vector<size_t> saved_;  // How many, by writer.
};

}  // namespace

Result<void> bench_files_command(Command& command) {
  Options options;
  std::string size = "4K";
  command.option("--size", size, "of each file");
  command.option("--writers", options.writers, "how many files are being saved, and then read, at once");
  command.option("--threads", options.threads, "how many cores make the calls");
  command.option("--duration", options.duration,
                 "how long to go on starting new files; 0 saves one for each writer");
  command.parse();
  const Result<uint64_t> bytes = parse_size(size);
  if (!bytes || *bytes > uint64_t{1} << 40) command.wrong_usage("--size must be from 0 to 1T");
  if (options.writers < 1 || options.writers > 4096) command.wrong_usage("--writers must be from 1 to 4096");
  if (options.threads < 1 || options.threads > 64) command.wrong_usage("--threads must be from 1 to 64");
  if (options.duration > 10min) command.wrong_usage("--duration must be at most 10m");
  options.size = *bytes;
  return command.with_client([&](Client& client) -> Result<void> {
    Names names(client);
    const Target top =
        WICK_TRY(names.target(fmt::format("/bench-files-{:08x}", command.loop().random_below(UINT32_MAX))));
    const Result<void> measured =
        FilesBench(command, options, WICK_TRY(read_client_settings(command.folder()))).run(client, top);
    const Result<void> removed = names.remove_tree(top);
    return measured ? removed : measured;
  });
}

}  // namespace wick::cli
