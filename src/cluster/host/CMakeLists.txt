layercast_part(host USES layercast::receiver layercast::feed layercast::evidence layercast::standins
  TESTS_USE layercast::planner layercast::tower)
add_dependencies(layercast_host layercast-receiver)
if(TARGET host_tests AND LAYERCAST_SANITIZE)
  target_compile_definitions(host_tests PRIVATE LAYERCAST_SANITIZED)
endif()
