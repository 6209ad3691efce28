// Every request goes through `answer`, before any body is read. Nothing here changes the cluster.
#include "web/site.h"

#include <fmt/format.h>
#include <httplib.h>

#include "platform/encoding.h"
#include "platform/linux/descriptor.h"
#include "web/bounded_server.h"
#include "web/metrics.h"
#include "web/page.h"
#include "web/views.h"

namespace wick::web {
namespace {

using httplib::Request;
using httplib::Response;

// Each open connection holds a thread, and a browser opens up to six.
constexpr size_t kThreads = 64;
constexpr time_t kKeepAliveSeconds = 1;
constexpr int64_t kPlotSteps = 120;
// With the charset, the library does not compress it, which would take longer than sending it.
constexpr char kJsonType[] = "application/json; charset=utf-8";

httplib::Headers safety_headers() {
  return {{"Content-Security-Policy",
           "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
           "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"},
          {"X-Content-Type-Options", "nosniff"},
          {"Cross-Origin-Resource-Policy", "same-origin"},
          {"Referrer-Policy", "no-referrer"},
          {"Cache-Control", "no-store"}};
}

int status_of(Code code) {
  switch (code) {
    case Code::invalid:
    case Code::name_too_long:
    case Code::not_directory:
    case Code::is_directory:
      return 400;
    case Code::denied:
    case Code::bad_capability:
      return 403;
    case Code::not_found:
      return 404;
    case Code::too_large:
      return 413;
    default:
      return 503;
  }
}

void refuse(Response& response, int status, std::string_view why) {
  response.status = status;
  response.set_content(Json{{"error", cli::printable(why)}}.dump(), kJsonType);
}

Result<uint64_t> number(const Request& request, const char* name, uint64_t otherwise = 0) {
  if (request.has_param(name)) WICK_TRY(cli::read_value(request.get_param_value(name), otherwise));
  return otherwise;
}

// Names may hold any bytes, so they travel in hex.
Result<std::string> bytes(const Request& request, const char* name) {
  std::optional<std::string> decoded = from_hex(request.get_param_value(name));
  if (!decoded) return fail(Code::invalid, fmt::format("{} must be in hex", name));
  return std::move(*decoded);
}

Result<Json> view(const Request& request, const Board& board, Connection& connection) {
  if (request.path == "/api/state") {
    const uint64_t span =
        std::clamp<uint64_t>(WICK_TRY(number(request, "span")), 60, watch::History::kLongest / 1s);
    const Duration age = board.age_of_latest();
    Json state = state_view(*board.latest(), board.history(span * 1s, kPlotSteps));
    state["age"] = seconds(age.count());
    return state;
  }
  return connection.run([&](Client& client) -> Result<Json> {
    if (request.path == "/api/job") return job_view(client, WICK_TRY(number(request, "id")));
    if (request.path == "/api/jobs") {
      const JobFilter filter{request.get_param_value("name"), request.get_param_value("user"),
                             request.get_param_value("state")};
      return search_view(client, filter, WICK_TRY(number(request, "before")));
    }
    if (request.path == "/api/log") {
      return log_view(client, WICK_TRY(number(request, "id")), WICK_TRY(number(request, "task")),
                      WICK_TRY(number(request, "attempt")),
                      {WICK_TRY(number(request, "out")), WICK_TRY(number(request, "err"))});
    }
    const std::string path = WICK_TRY(bytes(request, "path"));
    if (request.path == "/api/list") return directory_view(client, path, WICK_TRY(bytes(request, "after")));
    if (request.path == "/api/text") return text_view(client, path);
    return fail(Code::not_found, "there is no such page");
  });
}

Result<void> answer_holder(const Request& request, Response& response, const Board& board,
                           Connection& connection) {
  WICK_TRY(board.require_login());
  if (request.path == "/metrics") {
    response.set_content(metrics_text(*board.latest()), "text/plain; version=0.0.4; charset=utf-8");
  } else if (request.path == "/api/file") {
    const std::string path = WICK_TRY(bytes(request, "path"));
    response.body = WICK_TRY(connection.run([&](Client& client) { return file_bytes(client, path); }));
    response.set_header("Content-Type", "application/octet-stream");
    response.set_header("Content-Disposition", "attachment");
  } else {
    response.set_content(WICK_TRY(view(request, board, connection)).dump(), kJsonType);
  }
  return {};
}

void answer(const Request& request, Response& response, const Gate& gate, const Board& board,
            Connection& connection) {
  // Ranges are ignored, since the library would cut any reply into as many overlapping ranges as were asked
  // for.
  const_cast<Request&>(request).ranges.clear();  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  response.status = 200;
  if (!gate.knows_host(request.get_header_value("Host")))
    return refuse(response, 421, "this host name is not known here; give it to `wick web --host`");
  if (request.method != "GET" && request.method != "HEAD") return refuse(response, 405, "only GET is served");
  if (const auto file = find_page_file(request.path))
    return response.set_content(file->bytes.data(), file->bytes.size(), file->type);
  if (!gate.accepts_authorization(request.get_header_value("Authorization"))) {
    response.set_header("WWW-Authenticate", "Bearer");
    return refuse(response, 401, "this needs the token of `wick web`");
  }
  if (const Result<void> answered = answer_holder(request, response, board, connection); !answered) {
    const Error& error = answered.error();
    refuse(response, status_of(error.code), error.message.empty() ? code_name(error.code) : error.message);
  }
}

}  // namespace

Site::Site(const Gate& gate, const Board& board, Connection& connection)
    : server_(std::make_unique<BoundedServer>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server_->set_default_headers(safety_headers())
      .set_keep_alive_timeout(kKeepAliveSeconds)
      .set_tcp_nodelay(true);
  // The library's own choice, SO_REUSEPORT, would let a second server take half of the requests.
  server_->set_socket_options([](int socket) {
    const int on = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server_->set_pre_routing_handler([&](const Request& request, Response& response) {
    answer(request, response, gate, board, connection);
    return httplib::Server::HandlerResponse::Handled;
  });
}

Site::~Site() {
  server_->stop();
  if (listener_.joinable()) listener_.join();
}

Result<int> Site::start(const std::string& address, uint16_t port) {
  errno = EADDRNOTAVAIL;  // For a name that cannot be looked up.
  const int bound = port == 0                              ? server_->bind_to_any_port(address)
                    : server_->bind_to_port(address, port) ? port
                                                           : -1;
  if (bound < 0) {
    const Error error = system_error(fmt::format("cannot listen on {} port {}", address, port)).error();
    return fail(error.code, error.message + "; choose another --listen or --port");
  }
  listener_ = std::thread([this] { server_->listen_after_bind(); });
  // This waits until the server runs, since `stop` would do nothing before then.
  while (!server_->is_running()) std::this_thread::sleep_for(1ms);
  return bound;
}

}  // namespace wick::web
