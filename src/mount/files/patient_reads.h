// Runs the calls that only read. Linux queues processes behind each other's lookups, so once one has waited
// in vain for the servers, the following ones give up sooner. A job's never do.
#pragma once

#include "protocol/for_ever.h"
#include "protocol/outage.h"
#include "wick/session.h"

namespace wick::mount {

class PatientReads {
 public:
  explicit PatientReads(const Client& client) : client_(client) {}

  // `call` gets a client with the timeout to use.
  template <typename Call>
  auto operator()(Call call) {
    Loop& loop = client_.session.loop();
    Client reader = client_;
    if (loop.now() < impatient_until_ && reader.timeout != kForEver)
      reader.timeout = std::min(reader.timeout, kShortTimeout);
    auto result = call(reader);
    if (!result && is_silence(result.error())) impatient_until_ = loop.now() + kShortTimeout;
    return result;
  }

 private:
  static constexpr Duration kShortTimeout = 1s;

  const Client& client_;
  Instant impatient_until_ = {};
};

}  // namespace wick::mount
