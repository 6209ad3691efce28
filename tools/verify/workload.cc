// What all workloads share.
#include "tools/verify/workload.h"

namespace wick::verify {

bool Stage::audit(Promise promise, std::string what, const std::function<Result<void>()>& check) {
  const Event event{.kind = Kind::audit, .subject = std::move(what), .value = promise + 1U};
  return history.record(event, [&](Event&) { return check(); }).ok();
}

Result<void> Stage::visit(const std::string& workstation, const std::string& label, const Errand& errand) {
  const auto run = [&]() -> Result<void> {
    const auto session = WICK_TRY(testbed.connect(workstation, {}));
    Client client{*session, testbed.login()};
    ClientView view(client);
    User user{workstation + "." + label, client, view};
    WICK_TRY(errand(user));
    session->leave();
    return {};
  };
  Result<void> outcome;
  Threads thread(testbed.loop_of(workstation));
  thread.spawn([&] { outcome = run(); });
  thread.join();
  return outcome;
}

}  // namespace wick::verify
