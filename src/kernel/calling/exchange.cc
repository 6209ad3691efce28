#include "kernel/calling/exchange.h"

#include "kernel/calling/client_channel.h"

namespace wick::kernel {

Exchange::Exchange(std::shared_ptr<ClientChannel> channel, Operation operation, Urgency urgency,
                   const Encoded& request, const CallOptions& options, Signal& ended, Instant called,
                   Instant now)
    : channel_(std::move(channel)),
      operation_(operation),
      urgency_(urgency),
      request_(request),
      begun_(now),
      deadline_(options.deadline),
      first_deadline_(options.deadline),
      keep_alive_(options.keep_alive),
      is_transfer_(options.stretch_until > options.deadline),
      ended_(ended) {
  channel_->begin(*this, called, now);
}

Exchange::~Exchange() { abandon(); }

Instant Exchange::last_progress() const { return channel_->last_progress_of(*this); }

void Exchange::abandon() {
  if (stage_ != Stage::ended) channel_->abandon(*this);
}

}  // namespace wick::kernel
