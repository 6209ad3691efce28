// A saved record is a line that names its format, and then a line of JSON for each event.
#include "tools/verify/history.h"

#include <fmt/format.h>

#include <array>
#include <istream>
#include <nlohmann/json.hpp>
#include <ostream>

namespace wick::verify {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kHeading = R"({"wick_verify_record":1})";
constexpr std::array<std::string_view, 20> kKindNames = {
    "put",    "remove",  "rename", "lookup", "list",  "move_directory", "save",
    "read",   "use",     "forge",  "revoke", "call",  "execution",      "move",
    "submit", "attempt", "result", "output", "fault", "audit"};

std::string_view kind_name(Kind kind) { return kKindNames.at(static_cast<size_t>(kind)); }
std::string_view outcome_name(const Event& event) { return event.ok() ? "ok" : code_name(*event.error); }

// The fields that are left out while they have their first value.
void each_plain_field(auto& event, const auto& visit) {
  visit("client", event.client);
  visit("subject", event.subject);
  visit("other", event.other);
  visit("value", event.value);
  visit("last", event.last);
  visit("timeout", event.timeout);
  visit("seen", event.seen);
  visit("version", event.version);
  visit("note", event.note);
}

Json details(const Event& event) {
  Json fields = Json::object();
  each_plain_field(event, [&]<typename T>(const char* name, const T& field) {
    if (field != T()) fields[name] = field;
  });
  if (event.condition) fields["condition"] = *event.condition;
  return fields;
}

std::string text_of(const Json& value) { return value.dump(-1, ' ', true, Json::error_handler_t::replace); }

std::optional<Event> parse_event(const std::string& line) try {
  const Json fields = Json::parse(line);
  Event event{
      .id = fields.at("id"), .began = fields.at("began"), .ended = fields.value("ended", Event::kUnended)};
  each_plain_field(event, [&](const char* name, auto& field) { field = fields.value(name, field); });
  if (fields.contains("condition")) event.condition = fields.at("condition").get<uint64_t>();
  const size_t kind =
      std::ranges::find(kKindNames, fields.at("kind").get<std::string>()) - kKindNames.begin();
  if (kind == kKindNames.size() || event.began < 0 || event.ended < event.began) return std::nullopt;
  event.kind = static_cast<Kind>(kind);
  const std::string outcome = fields.at("outcome");
  event.error.reset();
  for (uint8_t code = 1; code < 128 && outcome != outcome_name(event); ++code) event.error = Code{code};
  return outcome == outcome_name(event) ? std::optional(event) : std::nullopt;
} catch (const Json::exception&) {
  return std::nullopt;
}

}  // namespace

int64_t History::tick() { return last_tick_ = std::max(last_tick_ + 1, (clock_.now() - start_).count()); }

const Event& History::record(Event event, const Action& action) {
  event.id = events_.size() + 1;
  event.began = tick();
  event.timeout = timeouts_[event.client].count();
  Event& kept = events_.emplace_back(std::move(event));
  const Result<void> outcome = action(kept);
  kept.ended = tick();
  kept.error = outcome ? std::nullopt : std::optional(outcome.error().code);
  if (!outcome) kept.note = outcome.error().message;
  return kept;
}

void History::note(Event event) {
  record(std::move(event), [](Event&) { return Result<void>(); });
}

std::string json_line(const Event& event) {
  Json fields = {{"id", event.id},
                 {"kind", kind_name(event.kind)},
                 {"outcome", outcome_name(event)},
                 {"began", event.began}};
  if (event.ended != Event::kUnended) fields["ended"] = event.ended;
  fields.update(details(event));
  return text_of(fields);
}

std::string describe(const Event& event) {
  const auto seconds = [](int64_t time) {
    return time == Event::kUnended ? "" : fmt::format("{:.6f}", time / 1e9);
  };
  std::string text = fmt::format("#{} {}..{} {} {}", event.id, seconds(event.began), seconds(event.ended),
                                 kind_name(event.kind), outcome_name(event));
  const Json fields = details(event);
  for (const auto& [name, field] : fields.items()) text += fmt::format(" {}={}", name, text_of(field));
  return text;
}

void write_events(std::ostream& out, const Events& events) {
  out << kHeading << '\n';
  for (const Event& event : events) out << json_line(event) << '\n';
}

Result<Events> read_events(std::istream& in) {
  std::string line(kHeading.size() + 1, '\0');
  if (!in.read(line.data(), std::ssize(line)) || !line.starts_with(kHeading)) {
    return fail(Code::invalid, "this is not a record that `wick verify --save` wrote");
  }
  Events events;
  while (std::getline(in, line)) {
    std::optional<Event> event = parse_event(line);
    if (!event)
      return fail(Code::invalid, fmt::format("line {} of the record is damaged", events.size() + 2));
    events.push_back(std::move(*event));
  }
  return events;
}

}  // namespace wick::verify
