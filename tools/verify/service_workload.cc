// Two users' services move between workstations, taking over each other's addresses. Every instance records
// each call that it executes, so the record shows what really ran, and where.
#include <fmt/format.h>

#include "tools/verify/workload.h"
#include "wick/user_service.h"

namespace wick::verify {
namespace {

constexpr size_t kServices = 2;
constexpr size_t kObjects = 3;
constexpr uint16_t kServicePort = 7000;
constexpr uint16_t kOperation = 1;
constexpr Duration kLongestFollow = 20s;

std::string service_name(size_t service) { return fmt::format("service{}", service); }
Secret service_key(size_t service) { return derive_secret({}, "verify", service); }

// Answers with the instance's number in the body, and the caller's own bytes beside it.
class Echo final : public Service {
 public:
  Echo(Stage& stage, Loop& loop, UserService& host, Event execution)
      : Service(host.mint()), stage_(stage), loop_(loop), host_(host), execution_(std::move(execution)) {}

  uint16_t number() const override { return 0; }

 private:
  Result<Message> dispatch(Call& call) override {
    WICK_TRY(admit(call, kWrite));
    if (!host_.may_serve()) return fail(Code::busy);
    Event execution = execution_;
    execution.other = std::to_string(call.object());
    execution.value = parse_value(call.message.bulk.view());
    stage_.history.note(std::move(execution));
    if (stage_.random.chance(0.3)) loop_.sleep_for(stage_.time_below(50ms));
    return Message{std::to_string(execution_.version), call.message.bulk};
  }

  Stage& stage_;
  Loop& loop_;
  UserService& host_;
  Event execution_;
};

struct Instance {
  size_t service = 0;
  UserService* host = nullptr;
  std::optional<Threads> program;
};

class Serving final : public ServiceWorkload {
 public:
  explicit Serving(Stage& stage) : stage_(stage), workstations_(stage.testbed.nodes(Role::workstation)) {}

  Result<void> prepare(Client& client) override {
    for (size_t service = 0; service < kServices; ++service) {
      const auto host = WICK_TRY(UserService::open(client, service_key(service)));
      for (size_t object = 1; object <= kObjects; ++object)
        objects_[service].push_back(WICK_TRY(host->capability(object)));
      start(service, workstations_[service]);
    }
    return {};
  }

  void step(User& user) override {
    const size_t service = stage_.random.below(kServices);
    const Capability object = stage_.pick(objects_[service]);
    const Event& call = stage_.history.record(
        {Kind::call, user.name, service_name(service), std::to_string(object.object)},
        [&](Event& event) -> Result<void> {
          const Message reply = WICK_TRY(user.client.session.kernel().trans(
              object, kOperation, {{}, Bytes(std::to_string(event.id))}, {user.client.deadline()}));
          event.version = parse_value(reply.body);
          event.seen = parse_value(reply.bulk.view());
          return {};
        });
    reached_[service][user.name] = std::max(reached_[service][user.name], call.version);
  }

  void finish(User& /*user*/) override { instances_.clear(); }

  void move() override { move(stage_.random.below(kServices)); }

  void move_and_follow() override {
    const size_t service = stage_.random.below(kServices);
    stage_.history.record({.kind = Kind::move, .subject = service_name(service)},
                          [&](Event& event) -> Result<void> {
                            event.version = move(service);
                            Loop& loop = stage_.testbed.loop();
                            const Instant deadline = loop.now() + kLongestFollow;
                            for (const auto& [user, instance] : reached_[service]) {
                              for (event.client = user; instance < event.version; loop.sleep_for(10ms)) {
                                if (loop.now() > deadline)
                                  return fail(Code::timeout, "this client never reached it");
                              }
                            }
                            return {};
                          });
  }

 private:
  // The old instance stops, crashes or goes on running.
  uint64_t move(size_t service) {
    const std::string from = homes_[service];
    const uint64_t way = stage_.random.below(3);
    if (way == 0 && instances_[from].host != nullptr) instances_[from].host->stop();
    if (way == 1) instances_.erase(from);
    std::vector<std::string> free = workstations_;
    std::erase_if(free, [&](const std::string& name) { return std::ranges::count(homes_, name) > 0; });
    const std::string to = stage_.pick(free);
    stage_.history.note({Kind::fault, to, kServiceMove, service_name(service)});
    return start(service, to);
  }

  uint64_t start(size_t service, const std::string& workstation) {
    // One that has not registered yet could otherwise do so after its successor, and take the port back.
    std::erase_if(instances_, [&](const auto& placed) {
      const Instance& instance = placed.second;
      return placed.first == workstation ||
             (instance.service == service && (instance.host == nullptr || !instance.host->may_serve()));
    });
    homes_[service] = workstation;
    Instance& instance = instances_[workstation];
    instance.service = service;
    const Event execution{.kind = Kind::execution,
                          .client = workstation,
                          .subject = service_name(service),
                          .version = ++started_};
    instance.program.emplace(stage_.testbed.loop_of(workstation)).spawn([this, &instance, execution] {
      // As a supervisor would, it starts the newest instance again if that ends.
      do {
        std::ignore = serve(instance, execution);
        stage_.testbed.loop_of(execution.client).sleep_for(100ms);
      } while (homes_[instance.service] == execution.client);
    });
    return started_;
  }

  Result<void> serve(Instance& instance, const Event& execution) {
    const auto session = WICK_TRY(stage_.testbed.connect(execution.client, {.address = {0, kServicePort}}));
    const auto host =
        WICK_TRY(UserService::open({*session, stage_.testbed.login()}, service_key(instance.service)));
    instance.host = host.get();
    const Finally gone([&] { instance.host = nullptr; });
    Echo echo(stage_, session->loop(), *host, execution);
    return host->serve(echo);
  }

  Stage& stage_;
  std::vector<std::string> workstations_;
  std::array<std::vector<Capability>, kServices> objects_;
  std::array<std::string, kServices> homes_;
  std::array<std::map<std::string, uint64_t>, kServices> reached_;  // The newest instance, by user.
  uint64_t started_ = 0;
  std::map<std::string, Instance> instances_;  // By workstation.
};

}  // namespace

std::unique_ptr<ServiceWorkload> make_service_workload(Stage& stage) {
  return std::make_unique<Serving>(stage);
}

}  // namespace wick::verify
