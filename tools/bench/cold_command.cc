// `wick bench cold`: how fast a node with an empty cache gets all the files of a directory, when it asks for
// them as a processor does for a job whose reads it has foreseen. The fetcher verifies every chunk.
#include <fmt/format.h>
#include <sys/resource.h>

#include "cli/command.h"
#include "cli/output.h"
#include "client/files/file_cache.h"
#include "platform/linux/clock.h"
#include "platform/linux/spare_cores.h"
#include "wick/names.h"

namespace wick::cli {
namespace {

constexpr size_t kChunksAtOnce = 64;
constexpr size_t kLargeFilesAtOnce = 16;

Result<void> fetch_large(const Client& client, const File& saved) {
  const files::OpenFile file = WICK_TRY(files::OpenFile::from(saved));
  files::Fetcher& fetcher = client.session.file_cache().fetcher;
  return parallel_for(client.session.loop(), file.shape().count(0), kChunksAtOnce,
                      [&](size_t index) -> Result<void> {
                        WICK_TRY(fetcher.get(file, {0, index}, client.timeout));
                        client.session.file_cache().chunks.take(file.key({0, index}));
                        return {};
                      });
}

Result<void> fetch_all(const Client& client, const std::vector<File>& small, const std::vector<File>& large) {
  Files(client).prefetch(small);
  WICK_TRY(parallel_for(client.session.loop(), large.size(), kLargeFilesAtOnce,
                        [&](size_t index) { return fetch_large(client, large[index]); }));
  for (const File& file : small) WICK_TRY(Files(client).read(file, 0, file.size));
  return {};
}

int64_t page_faults() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_minflt;
}

Result<Json> measure(const Client& client, const Target& directory) {
  std::vector<File> small;
  std::vector<File> large;
  double bytes = 0;
  WICK_TRY(Names(client).list(directory, [&](const Entry& entry) -> Result<void> {
    if (kind_of(entry.capability.object) != ObjectKind::file) return {};
    (entry.size > files::kChunkSize ? large : small).push_back(entry.file());
    bytes += static_cast<double>(entry.size);
    return {};
  }));
  if (bytes == 0) return fail(Code::invalid, "the directory has no file with anything in it");

  Loop& loop = client.session.loop();
  const int64_t faults_before = page_faults();
  const Duration cpu_before = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  const Duration loop_cpu_before = read_clock(CLOCK_THREAD_CPUTIME_ID);
  const Instant began = loop.now();
  WICK_TRY(fetch_all(client, small, large));
  return Json{{"files", small.size() + large.size()},
              {"megabytes", bytes / 1e6},
              {"ms", (loop.now() - began) / 1.0ms},
              {"cpu_ns_per_byte", (read_clock(CLOCK_PROCESS_CPUTIME_ID) - cpu_before) / 1.0ns / bytes},
              {"loop_ns_per_byte", (read_clock(CLOCK_THREAD_CPUTIME_ID) - loop_cpu_before) / 1.0ns / bytes},
              {"page_faults", page_faults() - faults_before},
              {"late_holders", loop.counter("file_holders_suspected_total")}};
}

}  // namespace

Result<void> bench_cold_command(Command& command) {
  std::string directory;
  command.argument("DIRECTORY", directory, "its files are read, but not its subdirectories");
  size_t cores = SpareCores::allowed() + 1;
  command.option("--cores", cores, "how many to suppose that the machine has");
  command.parse();
  return command.with_client(
      [&](Client& client) -> Result<void> {
        WICK_TRY(command.use_cores(client.session, cores));
        const Json figures = WICK_TRY(measure(client, WICK_TRY(Names(client).target(directory))));
        if (command.json()) return print_json(figures);
        return print_line(fmt::format("{:.1f} MB in {:.1f} ms, at {:.2f} ns of CPU a byte",
                                      double{figures["megabytes"]}, double{figures["ms"]},
                                      double{figures["cpu_ns_per_byte"]}));
      },
      {.serve_peers = true});
}

}  // namespace wick::cli
