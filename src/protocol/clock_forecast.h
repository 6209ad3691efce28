// A sandbox's change may leave before its output gate has opened, if its server checks the clock instead.
#pragma once

#include "protocol/directory.pb.h"
#include "wick/kernel.h"

namespace wick {

inline constexpr std::string_view kMissedForecast =
    "the change has not arrived when its sender's clock said it would";

inline bool is_missed_forecast(const Error& error) {
  return error.code == Code::invalid && error.message == kMissedForecast;
}

inline Result<void> check_forecast(Kernel& kernel, const proto::ChangeOrigin& origin) {
  const ClockForecast forecast = {Address::unpack(origin.forecast_for()), origin.forecast()};
  if (origin.forecast_for() == 0 || forecast.is_met(kernel.address(), kernel.loop().now())) return {};
  ++kernel.loop().counter("directory_forecasts_missed_total");
  return fail(Code::invalid, std::string(kMissedForecast));
}

}  // namespace wick
