#include "platform/urgency.h"

#include <utility>

#include "platform/thread.h"

namespace wick {

UrgencyScope::UrgencyScope(Urgency urgency) : outer_(std::exchange(Thread::current().urgency, urgency)) {}

UrgencyScope::~UrgencyScope() { Thread::current().urgency = outer_; }

std::optional<Urgency> UrgencyScope::current() { return Thread::current().urgency; }

}  // namespace wick
