// Reads a number followed by a unit.
#include "client/connect/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace wick {
namespace {

constexpr std::string_view kBlanks = " \t\r\n";
constexpr double kSecond = 1e9;
constexpr double kDay = 86400 * kSecond;

struct Unit {
  // Each name has a space on both sides.
  std::string_view names;
  double worth;
};

constexpr Unit kTimeUnits[] = {{" us µs ", 1e3},
                               {" ms msec ", 1e6},
                               {" s sec secs second seconds ", kSecond},
                               {" m min mins minute minutes ", 60 * kSecond},
                               {" h hr hrs hour hours ", 3600 * kSecond},
                               {" d day days ", kDay}};
constexpr Unit kSizeUnits[] = {{"  b bytes ", 1},
                               {" k kb ki kib ", 0x1p10},
                               {" m mb mi mib ", 0x1p20},
                               {" g gb gi gib ", 0x1p30},
                               {" t tb ti tib ", 0x1p40}};

void skip_blanks(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
}

struct Amount {
  double number = 0;
  double worth = 0;
};

std::optional<Amount> take_amount(std::string_view& text, std::span<const Unit> units) {
  Amount amount;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), amount.number, std::chars_format::fixed);
  if (error != std::errc{} || !(amount.number >= 0)) return std::nullopt;
  text = {end, text.end()};
  skip_blanks(text);
  const std::string_view name = text.substr(0, text.find_first_of(" 0123456789"));
  text.remove_prefix(name.size());
  skip_blanks(text);
  const std::string spaced = fmt::format(" {} ", name);
  const auto unit =
      std::ranges::find_if(units, [&](const Unit& each) { return each.names.contains(spaced); });
  if (unit == units.end()) return std::nullopt;
  amount.worth = unit->worth;
  return amount;
}

// Amounts in ever smaller units, such as `1h30m`.
std::optional<double> sum_of_times(std::string_view text) {
  double sum = 0;
  double last_worth = HUGE_VAL;
  do {
    const std::optional<Amount> part = take_amount(text, kTimeUnits);
    if (!part || part->worth >= last_worth) return std::nullopt;
    sum += part->number * part->worth;
    last_worth = part->worth;
  } while (!text.empty());
  return sum;
}

// [DAYS-]HOURS:MINUTES:SECONDS
std::optional<double> clock_time(std::string_view text) {
  uint32_t days = 0;
  uint32_t hours = 0;
  uint32_t minutes = 0;
  uint32_t seconds = 0;
  const auto take_field = [&](char separator, uint32_t& number) {
    const std::string_view field = text.substr(0, text.find(separator));
    text.remove_prefix(std::min(field.size() + 1, text.size()));
    return read_number(field, number).has_value();
  };
  if ((text.contains('-') && !take_field('-', days)) || !take_field(':', hours) ||
      !take_field(':', minutes) || !read_number(text, seconds) || minutes > 59 || seconds > 59) {
    return std::nullopt;
  }
  return days * kDay + (hours * 3600.0 + minutes * 60 + seconds) * kSecond;
}

}  // namespace

std::string tidy_text(std::string_view text) {
  static constexpr std::pair<std::string_view, std::string_view> kPlainForms[] = {
      {"\uFEFF", ""},  {"\u200B", ""},  {"\u00A0", " "}, {"\u202F", " "}, {"\u2009", " "},
      {"\u2010", "-"}, {"\u2011", "-"}, {"\u2013", "-"}, {"\u2014", "-"}, {"\u2212", "-"}};
  std::string tidy;
  while (!text.empty()) {
    const auto* form =
        std::ranges::find_if(kPlainForms, [&](const auto& each) { return text.starts_with(each.first); });
    const bool plain = form == std::end(kPlainForms);
    tidy += plain ? text.substr(0, 1) : form->second;
    text.remove_prefix(plain ? 1 : form->first.size());
  }
  tidy.erase(tidy.find_last_not_of(kBlanks) + 1);
  return tidy.erase(0, tidy.find_first_not_of(kBlanks));
}

Result<Duration> parse_duration(std::string_view text) {
  std::string tidy = tidy_text(text);
  if (tidy.ends_with('M') && tidy.find_first_not_of("0123456789. ") == tidy.size() - 1) {
    return fail(Code::invalid,
                fmt::format("'{}' may mean minutes or months; write it like 10m or 30d", tidy));
  }
  tidy = lower_case(std::move(tidy));
  if (std::ranges::count(tidy, ':') == 1) {
    return fail(Code::invalid,
                fmt::format("'{}' may mean hours or minutes; write it like 1h30m or 01:30:00", tidy));
  }
  if (tidy.find_first_not_of("0123456789.") == std::string::npos) tidy += 's';
  const std::optional<double> time = tidy.contains(':') ? clock_time(tidy) : sum_of_times(tidy);
  if (time && *time <= 36525 * kDay) return Duration(std::llround(*time));
  return fail(Code::invalid, fmt::format("'{}' is not a time such as 500ms, 30s, 10m, 1h30m or 7d", text));
}

Result<uint64_t> parse_size(std::string_view text) {
  const std::string tidy = lower_case(tidy_text(text));
  std::string_view rest = tidy;
  const std::optional<Amount> size = take_amount(rest, kSizeUnits);
  if (size && rest.empty() && size->number * size->worth <= 0x1p60)
    return std::llround(size->number * size->worth);
  return fail(Code::invalid, fmt::format("'{}' is not a size such as 512K, 64M or 2G", text));
}

std::string lower_case(std::string name) {
  std::ranges::transform(name, name.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return name;
}

std::string size_text(uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  const int power = (std::bit_width(bytes) - 1) / 10;
  return fmt::format("{:.1f} {}iB", std::ldexp(bytes, -10 * power), " KMGTPE"[power]);
}

}  // namespace wick
