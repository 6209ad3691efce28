#include "node/local/node_log.h"

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

namespace wick {

void start_log(const Folder& folder, const std::string& name) {
  constexpr size_t kLogBytes = 8 << 20;
  if (std::error_code ignored; !std::filesystem::equivalent("/proc/self/fd/2", folder.log(name), ignored))
    return spdlog::set_default_logger(spdlog::stderr_logger_mt(name));
  spdlog::file_event_handlers events;
  // Standard output and error follow the log, so that a crash's message lands in the newest file.
  events.after_open = [](const std::string& /*path*/, std::FILE* file) {
    for (const int standard : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(::fileno(file), standard);
  };
  spdlog::set_default_logger(spdlog::rotating_logger_mt(name, folder.log(name), kLogBytes, 1, false, events));
  spdlog::flush_on(spdlog::level::trace);
}

}  // namespace wick
