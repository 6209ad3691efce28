// `wick-web`, which `wick web` becomes. The main thread samples; the HTTP library's threads answer.
#include <fmt/format.h>

#include <csignal>

#include "cli/output.h"
#include "client/connect/connect.h"
#include "watch/sampler.h"
#include "web/site.h"

namespace wick::web {
namespace {

constexpr Duration kPatienceForPage = 10s;

Result<void> announce(const cli::Command& command, const cli::WebOptions& options, const Gate& gate,
                      int port) {
  // A token from a file is not printed, because it outlives this run, and what a service prints is logged.
  const std::string url = gate.url(port) + (options.token_file ? "" : "#token=" + gate.token());
  if (command.json()) return cli::print_json({{"url", url}});
  return cli::print_line(fmt::format(
      "{}\n{}", url,
      options.token_file ? "The page asks for the token in " + cli::printable(*options.token_file) + '.'
                         : "Whoever has this link sees all that your login may see. Ctrl-C ends it."));
}

// Returns on one of the `endings`.
void keep_sampling(const sigset_t& endings, const std::function<void()>& sample) {
  const timespec interval{.tv_sec = watch::kUsualInterval / 1s};
  while (::sigtimedwait(&endings, nullptr, &interval) < 0) sample();
}

Result<void> serve(cli::Command& command) {
  const cli::WebOptions options = cli::WebOptions::parse(command);
  const Gate gate = WICK_TRY(Gate::open(options));
  const auto connection = WICK_TRY(Connection::open(
      {.dir = command.folder().path, .timeout = command.given_timeout().value_or(kPatienceForPage)}));
  WICK_TRY(require_not_stopped(command.folder()));
  BackgroundLoop& background = connection->background();

  std::optional<watch::Sampler> sampler;
  const Finally close([&] { background.run([&] { sampler.reset(); }); });
  WICK_TRY(connection->run([&](Client& client) -> Result<void> {
    sampler.emplace(WICK_TRY(watch::Sampler::open(background.loop(), command.folder(), client)));
    return {};
  }));
  Board board;
  const auto sample = [&] { board.post(connection->run([&](Client&) { return sampler->take(); })); };
  sample();
  WICK_TRY(board.require_login());

  sigset_t endings;
  ::sigemptyset(&endings);
  for (const int signal : {SIGINT, SIGTERM}) ::sigaddset(&endings, signal);
  ::pthread_sigmask(SIG_BLOCK, &endings, nullptr);
  Site site(gate, board, *connection);
  WICK_TRY(announce(command, options, gate, WICK_TRY(site.start(options.listen, options.port))));
  keep_sampling(endings, sample);
  return {};
}

}  // namespace
}  // namespace wick::web

int main(int count, char** words) {
  wick::cli::Command command("web", wick::cli::Timing::steps, "The server behind `wick web`",
                             {words + 1, words + count});
  return command.finish(wick::web::serve(command));
}
