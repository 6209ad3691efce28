#include "fuzz/targets.h"

namespace wick::fuzz {

const std::map<std::string, Function>& targets() {
  static const std::map<std::string, Function> all{
      {"datagrams", check_datagrams},
      {"server", check_server},
      {"client", check_client},
      {"envelopes", check_envelopes},
      {"capabilities", check_capabilities},
      {"paths", check_paths},
      {"values", check_values},
      {"commands", check_commands},
      {"names_shown", check_names_shown},
      {"settings", check_settings},
      {"tickets", check_tickets},
      {"archives", check_archives},
      {"histories", check_histories},
      {"requests", check_requests},
      {"replies", check_replies},
      {"index", check_index},
      {"schemas", check_schemas},
      {"log", check_log},
      {"volume", check_volume},
  };
  return all;
}

}  // namespace wick::fuzz
