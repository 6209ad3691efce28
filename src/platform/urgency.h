// Marks the calls that a thread makes, for servers that have more calls than they can serve.
#pragma once

#include <optional>

#include "wick/urgency.h"

namespace wick {

// While it lives, calls by this thread, and by all threads that it starts meanwhile, have this urgency in
// place of their kernel's. It may only be made in a Wick thread.
class UrgencyScope {
 public:
  explicit UrgencyScope(Urgency urgency);
  UrgencyScope(const UrgencyScope&) = delete;
  UrgencyScope& operator=(const UrgencyScope&) = delete;
  ~UrgencyScope();

  static std::optional<Urgency> current();

 private:
  std::optional<Urgency> outer_;
};

}  // namespace wick
