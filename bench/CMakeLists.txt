# Built only on request. bench/run builds what it needs.
function(layercast_bench name)
  add_executable(${name} EXCLUDE_FROM_ALL ${name}.cpp)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
  target_link_libraries(${name} PRIVATE ${ARGN})
endfunction()

layercast_bench(phone_bench layercast::os layercast::phone CLI11::CLI11 nlohmann_json::nlohmann_json)
layercast_bench(crowd_bench layercast::phone layercast::planner CLI11::CLI11)

layercast_bench(rule_survey layercast::coding CLI11::CLI11 fmt::fmt)
target_sources(rule_survey PRIVATE ../tests/core/coding/shuffled_bound.cpp)
target_include_directories(rule_survey PRIVATE ../tests)

layercast_bench(library_bench Layercast::core layercast::base CLI11::CLI11)

layercast_bench(planner_bench layercast::os layercast::planner CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json)
layercast_bench(planner_survey layercast::os layercast::phone layercast::planner CLI11::CLI11 fmt::fmt)
target_sources(planner_survey PRIVATE
  ../tests/core/planner/audit.cpp ../tests/core/planner/plain_search.cpp ../tests/core/planner/untuned_scenario.cpp)
target_include_directories(planner_survey PRIVATE ../tests)
layercast_bench(synthetic_run layercast::results layercast::planner CLI11::CLI11)
layercast_bench(stock_cluster layercast::store layercast::planner CLI11::CLI11)
layercast_bench(batch_times layercast::results CLI11::CLI11)
layercast_bench(simulate_part layercast::simulation CLI11::CLI11)

layercast_bench(collector_bench layercast::collector CLI11::CLI11)
target_include_directories(collector_bench PRIVATE ../tests)

layercast_bench(stand_in_survey layercast::standins layercast::receiver CLI11::CLI11 fmt::fmt)
foreach(file mishaps playing_record simulated_match)
  target_sources(stand_in_survey PRIVATE ../tests/cluster/standins/${file}.cpp)
endforeach()
target_include_directories(stand_in_survey PRIVATE ../tests)

layercast_bench(beat_bench layercast::standins layercast::node CLI11::CLI11)
target_include_directories(beat_bench PRIVATE ../tests)

layercast_bench(probe_bench layercast::control CLI11::CLI11 fmt::fmt)
