layercast_part(receiver USES layercast::os layercast::phone)

add_executable(layercast-receiver program/main.cpp)
if(LAYERCAST_SANITIZE)
  target_link_libraries(layercast-receiver PRIVATE layercast::receiver)
else()
  # Linked statically, a receiver starts sooner and holds less memory of its own. Naming the parts'
  # files leaves out the shared libraries that their other objects need.
  foreach(part receiver os phone scenario channel timeline coding field base)
    target_link_libraries(layercast-receiver PRIVATE $<TARGET_FILE:layercast_${part}>)
    add_dependencies(layercast-receiver layercast_${part})
  endforeach()
  target_link_libraries(layercast-receiver PRIVATE ${sodium_STATIC_LIBRARIES})
  target_include_directories(layercast-receiver PRIVATE ${PROJECT_SOURCE_DIR}/src)
  # mold would pull those objects in all the same, for inline functions that they happen to define.
  target_link_options(layercast-receiver PRIVATE -static-pie -fuse-ld=bfd -Wl,--gc-sections)
endif()
